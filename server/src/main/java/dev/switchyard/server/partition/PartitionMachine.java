package dev.switchyard.server.partition;

import dev.switchyard.core.control.Past;
import dev.switchyard.core.partition.Bookmark;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Inheritance;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.control.NewLogs;
import dev.switchyard.server.ingest.refused.LedLists;
import dev.switchyard.server.ingest.refused.ReplicaLists;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.worker.WorkerProcess;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.DamagedFileException;
import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.IdentitySnapshot;
import dev.switchyard.storage.refusal.RefusalFiles;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica of a partition on one of the node's loops. */
final class PartitionMachine implements ReplicatedMachine {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionMachine.class);
    private static final String CHECKPOINT_FILE = "checkpoint";

    /** How much log is kept past its retention for a replica that is away: enough to outlast a restart. */
    private static final long AWAITED_LOG_S = 180;

    private static final long UNREAD_RETRY_MS = 500;
    /** Several ticks, each of which is an entry. */
    private static final long STUCK_MS = 5_000;

    private record Open(PartitionState state, DiskIdentityStore identities, ReplicaLists lists, Checkpoint snapshot) {
        void expectSnapshotAt(Bookmark bookmark) {
            identities.expectSnapshotAt(
                    bookmark.checkpoint().index(), bookmark.lastEventsIndex(), state.checkpointIndexes());
        }
    }

    private final int partition;
    private final Path folder;
    private final Path listsFolder;
    private final Replica replica;
    private final Loop loop;
    private final Partitions.Shared node;
    private final Consumer<PartitionMachine> onClose;
    private final AtomicLong longestQueuedMs = new AtomicLong();
    private @Nullable Open open;
    private volatile @Nullable ReplicaLists heldLists;
    private volatile @Nullable Path restoredFrom;
    private volatile long restoredIndex;
    private boolean elected;
    private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
    private volatile @Nullable Leadership leadership;
    private volatile IdentityCounts counts = IdentityCounts.NONE;
    private volatile long parkedBytes;
    private volatile long heldParkedBytes;
    private final EntryRate entryRate;
    private volatile long logSpanS;
    private long foundedS;
    private volatile long appliedAtMs = Loop.nowMs();
    /** How many identities it had when it last tried to free those that its snapshot links. */
    private long shedAtIdentities = Long.MAX_VALUE;

    PartitionMachine(
            int partition,
            Path folder,
            Path listsFolder,
            Replica replica,
            Loop loop,
            Partitions.Shared node,
            Consumer<PartitionMachine> onClose) {
        this.partition = partition;
        this.folder = folder;
        this.listsFolder = listsFolder;
        this.replica = replica;
        this.loop = loop;
        this.node = node;
        this.onClose = onClose;
        entryRate = new EntryRate(node.settings().flushS());
    }

    @Override
    public boolean checksOnRead(String fileName) {
        return DiskIdentityStore.checksOnRead(fileName) || RefusalFiles.isFile(fileName);
    }

    /** With a long memory they can fill a quarter of the disk. */
    @Override
    public boolean checksOnlyOnRead(String fileName) {
        return DiskIdentityStore.checksOnRead(fileName);
    }

    @Override
    public boolean canRemake(String fileName) {
        return DiskIdentityStore.isIndex(fileName);
    }

    @Override
    public boolean bearsDamage(String fileName) {
        return DiskIdentityStore.checksOnRead(fileName);
    }

    @Override
    public void check(Path file) throws IOException {
        if (RefusalFiles.isFile(file.getFileName().toString())) {
            RefusalFiles.check(file);
        } else {
            DiskIdentityStore.check(file, folder);
        }
    }

    /** The slow part runs on the log's own thread, since other partitions share the loop. */
    @Override
    public void restore(@Nullable Path snapshot, long index) throws IOException {
        restore(snapshot, index, Long.MAX_VALUE);
    }

    @Override
    public boolean dropBeyond(long lastIndex) throws IOException {
        boolean beyond = CompletableFuture.supplyAsync(
                        () -> Objects.requireNonNull(open).identities.covers(lastIndex + 1), loop)
                .join();
        if (beyond) {
            restore(restoredFrom, restoredIndex, lastIndex);
        }
        return beyond;
    }

    private void restore(@Nullable Path snapshot, long index, long lastIndex) throws IOException {
        restoredFrom = snapshot;
        restoredIndex = index;
        loop.await(this::shut);
        Checkpoint from = snapshot == null
                ? Checkpoint.START
                : Checkpoint.decode(Bytes.of(Files.readAllBytes(snapshot.resolve(CHECKPOINT_FILE))));
        ReplicaLists lists = new ReplicaLists(listsFolder, snapshot, from.refusals(), this::listDamaged);
        heldLists = lists;
        var host = new DiskIdentityStore.Host(
                node.settings(),
                node.longMemory()::allowance,
                node.longMemory()::inheritedThroughS,
                node.background(),
                node.syncer(),
                damage -> damaged(open, damage));
        DiskIdentityStore store = DiskIdentityStore.open(folder, snapshot, index, lastIndex, host);
        counts = IdentityCounts.of(store);
        loop.await(() -> open = new Open(
                new PartitionState(
                                node.settings(), node.key(), store, from, List.of(), node.parking(), this::awaitsHeir)
                        .restoringWhile(this::mayBeRestoring),
                store,
                lists,
                from));
    }

    private boolean mayBeRestoring() {
        Timeline known = node.link().timeline();
        return known.routing().epochs().isEmpty()
                || Past.holds(known, node.link().past());
    }

    @Override
    public long resume(List<Replica.Entry> stored) {
        ReplicaLists lists = Objects.requireNonNull(heldLists);
        List<Bookmark> bookmarks = stored.stream()
                .map(entry -> Bookmark.decode(entry.bytes()))
                .filter(bookmark -> lists.covers(bookmark.checkpoint().refusals()))
                .toList();
        AtomicLong index = new AtomicLong();
        loop.await(() -> {
            Open restored = Objects.requireNonNull(open);
            PartitionState state = new PartitionState(
                            node.settings(),
                            node.key(),
                            restored.identities,
                            restored.snapshot,
                            bookmarks,
                            node.parking(),
                            this::awaitsHeir)
                    .restoringWhile(this::mayBeRestoring);
            open = new Open(state, restored.identities, lists, restored.snapshot);
            lists.resumeAt(state.refusals());
            bookmarks.forEach(open::expectSnapshotAt);
            index.set(state.index() > restored.snapshot.index() ? state.index() : -1);
        });
        return index.get();
    }

    /** Only a leader looks identities up. */
    @Override
    public @Nullable Preparation preparation() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Open current = Objects.requireNonNull(open);
                            return current.identities.isLoaded() ? null : (Preparation) () -> load(current);
                        },
                        loop)
                .join();
    }

    private void load(Open current) throws IOException {
        try {
            current.identities.load(loop);
        } catch (DamagedFileException e) {
            loop.await(() -> damaged(current, e));
            IOException named = new FileSystemException(e.file().toString());
            named.initCause(e);
            throw named;
        }
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void apply(long index, Bytes entry) {
        apply(index, entry, Bytes.EMPTY);
    }

    @Override
    public void apply(long index, Bytes entry, Bytes hint) {
        AtomicReference<@Nullable UncheckedIOException> refused = new AtomicReference<>();
        loop.awaitOnEitherThread(() -> {
            Open current = Objects.requireNonNull(open);
            long previousIndex = current.state.index();
            try {
                current.state.apply(index, entry, hint, current.lists::append);
            } catch (UncheckedIOException e) {
                // The state is half changed. The replica decides whether it can be restored, as after a full disk.
                refused.set(e);
                shut();
                return;
            }
            Leadership leading = leadership;
            if (leading != null) {
                leading.applied(previousIndex, index, entry);
            }
            counts = IdentityCounts.of(current.identities);
            noteParked(current.state);
            noteGrowth(current.state, entry);
            current.state.askSuccessorsIfDue(partition, new Recalls(node.caller(), loop));
            bookmarkIfDue(current);
            trimIfDue(current);
            warmUpIfDue(current, entry);
        });
        UncheckedIOException failure = refused.get();
        if (failure != null) {
            throw failure;
        }
    }

    private void noteParked(PartitionState state) {
        parkedBytes = state.parkedBytes();
        heldParkedBytes = state.heldParkedBytes();
    }

    private void noteGrowth(PartitionState state, Bytes entry) {
        appliedAtMs = Loop.nowMs();
        entryRate.applied(entry.length(), state.timeS());
        // A log that was never trimmed has a first checkpoint of time 0.
        foundedS = foundedS == 0 ? state.timeS() : foundedS;
        logSpanS = state.timeS() - (state.oldestS() > 0 ? state.oldestS() : foundedS);
    }

    private void warmUpIfDue(Open current, Bytes applied) {
        boolean due = node.warmUp().isDue() || node.workerWarmUp().isDue();
        if (due
                && current.state.canRehearse()
                && current.identities.isLoaded()
                && replica.status().current()) {
            BooleanSupplier stillOpen = () -> current.equals(open);
            if (node.warmUp().isDue()) {
                node.warmUp().start(current.state.rehearse(partition, applied), loop, stillOpen);
            }
            node.workerWarmUp().start(source(current), node.settings().flushS(), stillOpen);
        }
    }

    private void bookmarkIfDue(Open current) {
        Bookmark bookmark = current.state.takeBookmark();
        if (bookmark == null) {
            return;
        }
        current.expectSnapshotAt(bookmark);
        // A snapshot that is only a few flushes old does as well.
        if (current.state.timeS() - current.state.oldestS()
                > 3 * node.settings().flushS()) {
            soon(node.settings().flushS() * 1000 / 5, () -> store(current, bookmark));
        }
    }

    /** A start can use a bookmark only with its identities, so those are synced too, as often as the disk keeps up. */
    private void store(Open current, Bookmark bookmark) {
        long index = bookmark.checkpoint().index();
        Set<Long> wanted = current.state.checkpointIndexes();
        // A replay passes many in a moment, and keeps few of them.
        if (current.equals(open) && wanted.contains(index)) {
            CompletableFuture<Void> written = replica.bookmark(index, bookmark.encode(), wanted);
            if (synced.isDone()) {
                synced = current.identities.sync(index).runAfterBothAsync(written, () -> sync(index), node.syncer());
            }
        }
    }

    private void sync(long bookmarkIndex) {
        try {
            replica.syncBookmark(bookmarkIndex);
        } catch (IOException e) {
            LOG.debug("Could not sync a bookmark of partition {}", partition, e);
        }
    }

    /** Every replica's work on files falls due at the same tick, and together their syncs would hold up the logs. */
    private void soon(long withinMs, Runnable task) {
        loop.after(ThreadLocalRandom.current().nextLong(withinMs), task);
    }

    private void trimIfDue(Open current) {
        long leastS = 2 * node.settings().flushS();
        if (node.disk().isRoomy()) {
            leastS = Math.max(
                    replica.hasMemberBehind() ? AWAITED_LOG_S : leastS, current.identities.leastBetweenSnapshotsS());
        }
        Checkpoint point = current.state.takeTrimPoint(leastS);
        if (point != null) {
            soon(node.settings().flushS() * 1000, () -> trim(current, point));
        }
    }

    /** The replica checks each new file first, since a damaged one can be rebuilt only while its part of the log is there. */
    private void trim(Open current, Checkpoint point) {
        if (!current.equals(open)) {
            return;
        }
        if (!current.identities.isExactAt(point.index()) && node.disk().isRoomy()) {
            return; // A later point lies between two files.
        }
        writeSnapshot(current, point, replica::trim);
    }

    private void writeSnapshot(
            Open current, Checkpoint point, BiFunction<Long, Replica.SnapshotWriter, CompletableFuture<Void>> taker) {
        IdentitySnapshot files = current.identities.snapshot(point.index());
        node.background().execute(() -> {
            try (files) {
                var unused = taker.apply(point.index(), into -> {
                    snapshotOf(point, files).writeTo(into);
                    current.lists.writeTo(into, point.refusals());
                });
            }
        });
    }

    /** Another replica leads, while this one takes the file from its log or from a peer. */
    private void damaged(@Nullable Open current, DamagedFileException damage) {
        if (current != null && current.equals(open)) {
            resign();
            current.identities.discard(damage);
            replica.damaged(String.valueOf(damage.getMessage()));
        }
    }

    private void listDamaged(Exception damage) {
        loop.execute(() -> replica.damaged(damage.toString()));
    }

    /** A look-up may have been left half done, so it leads afresh in a moment. */
    private void unread(Open current, UncheckedIOException failure) {
        if (failure instanceof DamagedFileException damage) {
            damaged(current, damage);
        } else if (leadership != null) {
            LOG.warn("Partition {} cannot judge events just now: {}", partition, failure.getMessage());
            resign();
            loop.after(UNREAD_RETRY_MS, this::leadIfElected);
        }
    }

    @Override
    public void leading(boolean leading) {
        loop.execute(() -> {
            resign();
            elected = leading;
            fitMemory();
            leadIfElected();
        });
    }

    /** A replica that applies nothing must follow its node's allowance too. */
    void fitRoomSoon() {
        if (Loop.nowMs() - appliedAtMs > STUCK_MS) {
            loop.execute(this::shed);
        } else if (counts.use().indexed() > 0) {
            loop.execute(this::fitMemory);
        }
    }

    /** Entries are what makes a replica forget and trim, and one whose disk is full takes none. */
    private void shed() {
        Open current = open;
        if (current == null) {
            return;
        }
        current.identities.forgetWhatIsDue();
        fitMemory();
        Checkpoint oldest = current.state.oldestCheckpoint();
        if (node.disk().isLow() && !elected && oldest.index() >= 0 && counts.stored() < shedAtIdentities) {
            shedAtIdentities = counts.stored();
            writeSnapshot(
                    current,
                    oldest,
                    (index, writer) -> replica.shrinkSnapshot(index, writer).exceptionally(notNow -> {
                        loop.after(STUCK_MS, () -> shedAtIdentities = Long.MAX_VALUE);
                        return null;
                    }));
        }
    }

    private void fitMemory() {
        if (open != null) {
            open.identities.fitMemory(elected);
            counts = IdentityCounts.of(open.identities);
        }
    }

    private void leadIfElected() {
        Open current = open;
        if (elected && leadership == null && current != null && current.identities.isLoaded()) {
            node.longMemory().doubtInheritance();
            Leadership started = new Leadership(partition, source(current), node, e -> unread(current, e));
            leadership = started;
            started.start();
        }
    }

    @Override
    public CompletableFuture<Void> drain(CompletableFuture<?> handover) {
        return CompletableFuture.completedFuture(handover)
                .thenComposeAsync(
                        ended -> {
                            Leadership leading = leadership;
                            return leading == null ? CompletableFuture.completedFuture(null) : leading.drain(ended);
                        },
                        loop);
    }

    private LocalLog source(Open current) {
        return new LocalLog(partition, current.state, replica, loop, node.readers());
    }

    void submit(Bytes events, @Nullable PreparedRun prepared, Intake intake, Consumer<Verdicts> reply) {
        long cameMs = Loop.nowMs();
        loop.execute(() -> {
            longestQueuedMs.accumulateAndGet(Loop.nowMs() - cameMs, Math::max);
            Leadership leading = leadership;
            if (leading == null) {
                reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
            } else {
                leading.submit(events, prepared, intake, reply);
            }
        });
    }

    CompletableFuture<Verdicts> keep(RefusalRun run) {
        CompletableFuture<Verdicts> reply = new CompletableFuture<>();
        loop.execute(() -> {
            Leadership leading = leadership;
            if (leading == null) {
                reply.complete(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
            } else {
                leading.keep(run, reply::complete);
            }
        });
        return reply;
    }

    CompletableFuture<Bytes> recall(Recall question) {
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        loop.execute(() -> {
            Leadership leading = leadership;
            if (leading == null) {
                reply.complete(Bytes.EMPTY);
            } else {
                leading.recall(question, null, reply::complete);
            }
        });
        return reply;
    }

    /** See {@link LedLists#listsOf}. */
    CompletableFuture<ReplicaLists.View> lists() {
        return asLeader((state, identities) -> {
            Leadership leading = leadership;
            if (leading == null || !leading.isCurrent()) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "this replica does not lead yet");
            }
            return new ReplicaLists.View(
                    Objects.requireNonNull(open).lists,
                    state.refusals(),
                    state.routing().logs(node.settings()),
                    state.routing().clusterVersion() < ClusterVersion.THIRD
                            ? identities.forgottenThroughS()
                            : Vouchers.neededForListedThroughS(
                                    identities.forgottenThroughS(),
                                    identities.rememberedSinceS(),
                                    node.settings().latenessS()));
        });
    }

    @Nullable
    ReplicaLists heldLists() {
        return heldLists;
    }

    /** Has a leader's feeder complete the result. It may never. A deposed one lacks later backfills, so confirm it first. */
    <T> CompletableFuture<T> whenBackfills(BiConsumer<BackfillFeeder, CompletableFuture<T>> await) {
        CompletableFuture<T> recorded = new CompletableFuture<>();
        loop.execute(() -> {
            Leadership leading = leadership;
            if (leading != null) {
                await.accept(leading.backfills(), recorded);
            }
        });
        return recorded;
    }

    /** Asks on the loop, once no other replica can know more. */
    <T> CompletableFuture<T> asLeader(BiFunction<PartitionState, DiskIdentityStore, T> question) {
        return replica.confirmLeading().thenCompose(confirmed -> ask(question));
    }

    /** For a caller that has confirmed the leader itself. */
    <T> CompletableFuture<T> ask(BiFunction<PartitionState, DiskIdentityStore, T> question) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Open current = Objects.requireNonNull(open);
                    return question.apply(current.state, current.identities);
                },
                loop);
    }

    CompletableFuture<Void> append(PartitionEntry entry) {
        return replica.append(entry.encode());
    }

    CompletableFuture<Void> confirmLeading() {
        return replica.confirmLeading();
    }

    /** Fails unless the log holds every event from this time on. */
    CompletableFuture<Void> requireLogFrom(long timeS) {
        return CompletableFuture.runAsync(
                () -> Recomputation.checkpointBefore(Objects.requireNonNull(open).state, partition, timeS), loop);
    }

    void recompute(WorkerProcess worker, Replay replay, CompletableFuture<Bytes> rows) {
        loop.execute(() -> {
            if (open != null) {
                Recomputation.start(source(open), worker, replay, rows);
            }
        });
    }

    private boolean awaitsHeir(int logs) {
        return partition < logs / 2 && !node.link().hasFounded(logs);
    }

    /** See {@link NewLogs#seed}. */
    void bequeath(LogCount split, Routing all, Consumer<Replica.SnapshotWriter> found) {
        record Estate(Checkpoint start, IdentitySnapshot files) {}
        AtomicReference<@Nullable Estate> taken = new AtomicReference<>();
        loop.await(() -> {
            Open current = open;
            Inheritance left = current == null ? null : current.state.inheritance(split, all);
            if (current != null && left != null) {
                taken.set(new Estate(left.start(), current.identities.snapshot(left.identitiesThrough())));
            }
        });
        Estate estate = taken.get();
        if (estate != null) {
            try (IdentitySnapshot files = estate.files) {
                found.accept(snapshotOf(estate.start, files));
            }
        }
    }

    private static Replica.SnapshotWriter snapshotOf(Checkpoint point, IdentitySnapshot files) {
        return into -> {
            Files.write(into.resolve(CHECKPOINT_FILE), point.encode().copy());
            files.writeTo(into);
        };
    }

    void wake() {
        Leadership leading = leadership;
        if (leading != null) {
            loop.execute(leading::poll);
        }
    }

    /** See {@link LostEntries#check}. Null unless it leads. */
    @Nullable
    CompletableFuture<Void> checkForLostEntries() {
        Leadership leading = leadership;
        return leading == null ? null : leading.lostEntries().check();
    }

    boolean isLeading() {
        return leadership != null;
    }

    boolean followersLackRoom() {
        return replica.followersLackRoom();
    }

    long takeLongestQueuedMs() {
        return longestQueuedMs.getAndSet(0);
    }

    long ownersLagS() {
        Leadership leading = leadership;
        return leading == null ? 0 : leading.ownersLagS();
    }

    long heldS() {
        Leadership leading = leadership;
        return leading == null ? 0 : leading.heldS();
    }

    /** The log time that its retained entries cover. */
    long logSpanS() {
        return logSpanS;
    }

    double logBytesPerS() {
        return entryRate.bytesPerS();
    }

    long parkedBytes() {
        return parkedBytes;
    }

    long heldParkedBytes() {
        return heldParkedBytes;
    }

    IdentityCounts identities() {
        return counts;
    }

    private void resign() {
        Leadership leading = leadership;
        if (leading != null) {
            leadership = null;
            leading.end();
        }
    }

    private void shut() {
        resign();
        Optional.ofNullable(heldLists).ifPresent(ReplicaLists::close);
        heldLists = null;
        if (open != null) {
            open.identities.close();
            open = null;
        }
    }

    @Override
    public void close(boolean removed) {
        loop.await(() -> {
            shut();
            if (removed) {
                Folders.delete(folder);
                Folders.delete(listsFolder);
            }
        });
        onClose.accept(this);
    }
}
