package dev.switchyard.core.partition;

import dev.switchyard.core.Log;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.PartitionEntry.Batch;
import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What every replica of a partition builds from its log: log time, remembered identities and checkpoints. */
public final class PartitionState {
    private static final int MAX_CHECKPOINTS = 40;
    private static final int DENSE_CHECKPOINTS = 8;
    /** A worker nearly always starts from one of the newest, so only they keep their parked events. */
    private static final int WHOLE_CHECKPOINTS = 3;

    private static final int LEAST_REHEARSED_BYTES = 4096;
    /** For how long after a split, at least, nothing is forgotten, so that a new log that is founded late still inherits it all. */
    private static final long INHERITANCE_S = 120;

    private static final LogReader.Listener IGNORE = new LogReader.Listener() {};

    private final Settings settings;
    private final IdentityKey key;
    private final IdentityStore identities;
    private final ParkingRoom room;
    private final IntPredicate awaitsHeir;
    private final LogReader reader;
    private final Successors successors = new Successors();
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private final Fingerprints scratch = new Fingerprints();
    private final TreeMap<Long, Long> unrecorded = new TreeMap<>();
    private final TickIdentities ofTick = new TickIdentities();
    private BooleanSupplier mayBeRestoring = () -> false;
    private @Nullable PartitionLeader leader;
    private long keepThrough = Long.MIN_VALUE;
    /** It has read the log only from this time on. */
    private final long resumedAtS;

    private long checkpointedBytes;
    private long trimS;
    private long lastEventsIndex;
    private long dueS;
    /** Where the last generation of identities was closed. */
    private long closedIndex;

    private long askedAtIndex = -1;
    private boolean rehearsable;
    private @Nullable Bookmark bookmark;

    public PartitionState(Settings settings, IdentityKey key, IdentityStore identities, Checkpoint from) {
        this(settings, key, identities, from, List.of(), ParkingRoom.UNLIMITED);
    }

    /** Of a log whose heirs are all founded in good time. */
    public PartitionState(
            Settings settings,
            IdentityKey key,
            IdentityStore identities,
            Checkpoint snapshot,
            List<Bookmark> bookmarks,
            ParkingRoom room) {
        this(settings, key, identities, snapshot, bookmarks, room, logs -> false);
    }

    /**
     * Goes on from the newest of the bookmarks, given oldest first, whose identities the store has; else from the snapshot.
     *
     * @param awaitsHeir whether a replica may yet be founded from this log, for the split that made so many logs
     */
    public PartitionState(
            Settings settings,
            IdentityKey key,
            IdentityStore identities,
            Checkpoint snapshot,
            List<Bookmark> bookmarks,
            ParkingRoom room,
            IntPredicate awaitsHeir) {
        this.awaitsHeir = awaitsHeir;
        this.room = room;
        this.settings = settings;
        this.key = key;
        this.identities = identities;
        checkpoints.add(snapshot);
        lastEventsIndex = snapshot.index();
        for (Bookmark passed : bookmarks) {
            if (identities.covers(passed.lastEventsIndex())) {
                checkpoints.add(passed.checkpoint().withoutParked());
                lastEventsIndex = passed.lastEventsIndex();
                unrecorded.clear();
                unrecorded.putAll(passed.unrecorded());
            }
        }
        Checkpoint from = checkpoints.get(checkpoints.size() - 1);
        if (from.index() > snapshot.index()) {
            identities.closeGeneration(from.index(), 0, from.timeS());
        }
        closedIndex = from.index();
        resumedAtS = from.timeS();
        dueS = from.withoutParked().usableFromS(settings);
        reader = new LogReader(settings, from, room.keptBytes());
        forget();
    }

    public void apply(long index, Bytes bytes) {
        apply(index, bytes, Bytes.EMPTY);
    }

    /** @param hint what the leader gave the log with this entry, or nothing */
    public void apply(long index, Bytes bytes, Bytes hint) {
        apply(index, bytes, hint, (at, run) -> {});
    }

    /** @param lists is given each run of refusals with the place where it goes, before any sender hears of it */
    public void apply(long index, Bytes bytes, Bytes hint, BiConsumer<ListEnd, RefusalRun> lists) {
        PartitionEntry entry = PartitionEntry.decode(bytes);
        ListEnds listed = reader.refusals();
        long beforeS = reader.timeS();
        long served = reader.served();
        int logs = reader.routing().logs(settings);
        boolean valid = reader.read(index, entry, IGNORE);
        rehearsable = false;
        if (entry instanceof PartitionEntry.Barrier barrier && !barrier.ofOlderRelease()) {
            identities.olderReleaseStoppedBy(beforeS);
            if (barrier.arrival() != null && reader.arrived().lastIndex() == index) {
                remember(index, barrier.arrival().identities());
            }
        }
        if (valid && entry instanceof Batch batch) {
            rehearsable = batch.events().events().length() >= LEAST_REHEARSED_BYTES;
            remember(index, batch, hint, Math.min(batch.backfill().earliestS(), beforeS - settings.latenessS()));
            note(index, batch.backfill());
            if (reader.timeS() > beforeS) {
                ofTick.clear();
            } else if (mayBeRestoring.getAsBoolean()) {
                forEachBlock(batch, events -> ofTick.addAll(events, key));
            }
            for (RefusalRun run : batch.refusals()) {
                lists.accept(listed.of(run.list()), run);
                listed = listed.after(run);
            }
            if (!batch.events().events().isEmpty() || !batch.parked().isEmpty()) {
                dueS = Math.max(dueS, settings.sealsAtS(Window.containing(settings.smallestS(), batch.latestS() - 1)));
            }
            if (lastEventsIndex == index) {
                // Served seconds never outrun log time, so this is also strictly past both horizons in log time.
                long aheadS = Math.max(0, batch.latestS() - beforeS);
                keepThrough = Math.max(keepThrough, served + aheadS + settings.latenessS() + 1);
            }
            trimS = Math.max(trimS, batch.trimS());
            if (settings.flushesBetween(beforeS, reader.timeS())) {
                checkpoint(index);
            } else if (reader.routing().logs(settings) > logs) {
                closeGeneration(index);
            }
        }
        if (leader != null) {
            leader.applied(index, entry, valid);
        }
    }

    private void note(long index, Backfill backfill) {
        if (!backfill.isEmpty()) {
            unrecorded.headMap(backfill.recordedThrough(), true).clear();
        }
        if (backfill.hasEvents()) {
            unrecorded.put(reader.lastBackfill(), index);
        }
    }

    private void remember(long index, Batch batch, Bytes hint, long earliestS) {
        if (!batch.events().events().isEmpty()
                || !batch.parked().isEmpty()
                || !batch.renewed().isEmpty()
                || batch.backfill().hasEvents()) {
            lastEventsIndex = index;
        }
        if (identities.covers(index)) {
            return;
        }
        Fingerprints known = leader == null ? null : leader.fingerprintsOf(batch);
        if (known == null && !hint.isEmpty()) {
            scratch.setTo(hint);
        } else if (known == null) {
            fingerprint(batch);
            if (!batch.renewed().isEmpty()) {
                Fingerprints renewed = new Fingerprints();
                renewed.setTo(batch.renewed());
                scratch.addAll(renewed);
            }
        }
        identities.add(known == null ? scratch : known, earliestS, batch.latestS());
    }

    private Fingerprints fingerprint(Batch batch) {
        scratch.clear();
        forEachBlock(batch, events -> events.fingerprintAll(key, scratch));
        return scratch;
    }

    private void forEachBlock(Batch batch, Consumer<BlockReader> taker) {
        taker.accept(new BlockReader(batch.events(), reader.names()));
        batch.parked().forEach(run -> taker.accept(BlockReader.alone(run.events())));
        if (batch.backfill().hasEvents()) {
            taker.accept(BlockReader.alone(batch.backfill().events()));
        }
    }

    /** Before the first entry. It must hold until this node knows that no more events can come by {@link Intake#ARCHIVED}. */
    public PartitionState restoringWhile(BooleanSupplier possible) {
        mayBeRestoring = possible;
        return this;
    }

    private void remember(long index, CarriedIdentities carried) {
        lastEventsIndex = index;
        keepThrough = Math.max(keepThrough, reader.served() + carried.leftS());
        if (!identities.covers(index)) {
            Fingerprints all = new Fingerprints();
            carried.addTo(all);
            identities.add(all, Long.MIN_VALUE, carried.latestS());
        }
    }

    public ListEnds refusals() {
        return reader.refusals();
    }

    public Arrived arrived() {
        return reader.arrived();
    }

    /** Of the earlier clusters whose identities it still remembers. */
    public List<KeySeeds> carriedKeys() {
        return identities.hasForgotten(arrived().lastIndex())
                ? List.of()
                : arrived().keys();
    }

    /**
     * Answers another log's question. It may be asked whenever identities may be looked up.
     *
     * @return as {@link IdentityLookup#find}
     */
    public IdentityLookup.@Nullable Search recall(
            Recall question, IdentityLookup.@Nullable Search finished, Consumer<Bytes> reply) {
        boolean judges = leader != null && leader.isCurrent();
        long servedSince = reader.widenings()
                .servedSince(question.widthsSinceS(), served())
                .orElse(0);
        return question.answer(routing(), identities, judges, carriedKeys(), servedSince, finished, reply);
    }

    /** Call it after each entry. After a widening, this replica forgets only as far as the answers allow. */
    public void askSuccessorsIfDue(int partition, Inquiry.Peers peers) {
        if (askedAtIndex != closedIndex && !reader.widenings().points().isEmpty()) {
            askedAtIndex = closedIndex;
            successors.ask(reader.widenings(), identities, routing().newest().partitioner(settings), partition, peers);
        }
    }

    /** An index at which a generation has closed with every identity so far; -1 until the next one has. */
    public long allIdentitiesThrough() {
        return lastEventsIndex <= closedIndex ? closedIndex : -1;
    }

    /** See {@link Checkpoint#served}. */
    public long served() {
        return reader.served();
    }

    private void closeGeneration(long index) {
        identities.closeGeneration(index, keepThrough, reader.timeS());
        keepThrough = Long.MIN_VALUE;
        closedIndex = index;
    }

    private void forget() {
        int logs = reader.routing().logs(settings);
        boolean bequeathing = logs > settings.logs()
                && (reader.served() - reader.servedAtSplit() < INHERITANCE_S || awaitsHeir.test(logs));
        long served = bequeathing ? reader.servedAtSplit() : reader.served();
        identities.forget(Math.min(served, successors.limit(reader.widenings(), identities)), reader.timeS());
    }

    /**
     * What a replica of the log that has split from this one starts with; null until this replica has applied that split.
     *
     * @param all every epoch up to the split, at least
     */
    public @Nullable Inheritance inheritance(LogCount split, Routing all) {
        if (reader.routing().logs(settings) != split.logs()) {
            return null;
        }
        Routing routing = all.through(split).prunedAt(split.sinceS(), settings);
        return new Inheritance(
                Checkpoint.ofNewLog(
                        split, reader.servedAtSplit(), routing, arrived().forNewLog(), reader.widenings()),
                closedIndex);
    }

    private void checkpoint(long index) {
        closeGeneration(index);
        forget();
        Checkpoint reached = reader.checkpoint();
        bookmark = new Bookmark(lastEventsIndex, new TreeMap<>(unrecorded), reached.withoutParked());
        checkpoints.add(reached);
        int aged = checkpoints.size() - 1 - WHOLE_CHECKPOINTS;
        if (aged > 0) { // The first may have nothing before it to stand in for it.
            checkpoints.set(aged, checkpoints.get(aged).withoutParked());
        }
        while (checkpoints.size() > MAX_CHECKPOINTS) {
            // Starting from an older one only costs replay.
            int densest = IntStream.range(1, checkpoints.size() - DENSE_CHECKPOINTS)
                    .boxed()
                    .min(Comparator.comparingLong(i -> checkpoints.get(i + 1).timeS()
                            - checkpoints.get(i - 1).timeS()))
                    .orElseThrow();
            checkpoints.remove(densest);
        }
        checkpointedBytes =
                checkpoints.stream().mapToLong(Checkpoint::parkedBytes).sum();
    }

    /** The newest checkpoint, once. */
    public @Nullable Bookmark takeBookmark() {
        Bookmark taken = bookmark;
        bookmark = null;
        return taken;
    }

    /** Once the owners have committed through this log time, the ledger has every event so far, backfills aside. */
    public long dueS() {
        return dueS;
    }

    /** By serial, the indexes of the entries with backfilled events that the ledger may not have yet. The log keeps them. */
    public NavigableMap<Long, Long> unrecordedBackfills() {
        return Collections.unmodifiableNavigableMap(unrecorded);
    }

    /** No event has been backfilled at a later log time. */
    public long lastBackfillS() {
        return Math.max(resumedAtS, Backfill.timeOfSerialS(reader.lastBackfill()));
    }

    private boolean holdsUnrecordedThrough(long index) {
        return !unrecorded.isEmpty() && unrecorded.firstEntry().getValue() <= index;
    }

    public Set<Long> checkpointIndexes() {
        return checkpoints.stream().map(Checkpoint::index).collect(Collectors.toSet());
    }

    /** Where to start reading to make every commit after that log time; null if that part is trimmed. */
    public @Nullable Checkpoint checkpointFor(long cursorS) {
        Checkpoint found = null;
        for (Checkpoint checkpoint : checkpoints) {
            if (checkpoint.usableFromS(settings) <= cursorS) {
                found = checkpoint;
            }
        }
        return found;
    }

    /** As {@link #checkpointFor}, or the start of a log that split from another only later, and so has nothing earlier. */
    public @Nullable Checkpoint checkpointOrStartFor(long cursorS) {
        Checkpoint found = checkpointFor(cursorS);
        return found == null && checkpoints.get(0).barrier() < 0 ? checkpoints.get(0) : found;
    }

    /** The checkpoint that should now become the snapshot, if trimming to it frees at least this much log time. */
    public @Nullable Checkpoint takeTrimPoint(long leastS) {
        Checkpoint point = checkpointFor(trimS);
        if (point == null
                || point.timeS() - checkpoints.get(0).timeS() < leastS
                || holdsUnrecordedThrough(point.index())) {
            return null;
        }
        checkpoints.removeIf(checkpoint -> checkpoint.index() < point.index());
        return point;
    }

    /** That of the snapshot, or one that was due to replace it. */
    public Checkpoint oldestCheckpoint() {
        return checkpoints.get(0);
    }

    /** The log time after which the retained log can make every commit. */
    public long oldestS() {
        return checkpoints.get(0).usableFromS(settings);
    }

    /** This replica's part of {@link ParkingRoom#usedBytes}. */
    public long parkedBytes() {
        return reader.parked().bytes() + (leader == null ? 0 : leader.parkingTableBytes());
    }

    /** The memory that it holds for parked events. What checkpoints share is counted for each. */
    public long heldParkedBytes() {
        return reader.parked().heldBytes() + checkpointedBytes;
    }

    public long timeS() {
        return reader.timeS();
    }

    public long index() {
        return reader.index();
    }

    public Routing routing() {
        return reader.routing();
    }

    /** Whether the entry that was just applied has enough events to rehearse with. */
    public boolean canRehearse() {
        return rehearsable;
    }

    /** With the events of the entry that was just applied, if {@link #canRehearse}. */
    public Rehearsal rehearse(int partition, Bytes applied) {
        Batch batch = (Batch) PartitionEntry.decode(applied);
        return new Rehearsal(
                settings,
                routing().logs(settings),
                routing().widths(),
                partition,
                key,
                identities,
                timeS(),
                new BlockReader(batch.events(), reader.names()));
    }

    /** Starts to lead. The nonce must differ from every other leader's, past and future. */
    public PartitionLeader lead(int partition, Log log, long nonce) {
        follow();
        leader = new PartitionLeader(
                reader,
                () -> new Admission(
                                settings,
                                reader.routing().logs(settings),
                                partition,
                                key,
                                identities,
                                room,
                                new EarlierKeys(this::carriedKeys))
                        .after(ofTick),
                unrecordedBackfills().navigableKeySet(),
                log,
                nonce);
        return leader;
    }

    /** Stops leading, and answers what is in flight with doubt. */
    public void follow() {
        if (leader != null) {
            leader.resign();
            leader = null;
        }
    }
}
