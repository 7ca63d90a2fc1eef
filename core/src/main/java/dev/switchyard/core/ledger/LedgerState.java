package dev.switchyard.core.ledger;

import dev.switchyard.core.Log;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.revision.LateStart;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowCheck;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every replica of the ledger builds from its log. It applies each commit once, in order, whoever sends it.
 *
 * <p>In a sharded ledger, each shard does so for its own partitions. The root takes their reports instead of commits,
 * and so decides what readers see of each window without holding a row.
 */
public final class LedgerState {
    private static final int FORMAT = 3;

    /** The root of a sharded ledger also stores what its shards have reported. */
    private static final int ROOT_FORMAT = 4;

    /** The formats of releases up to 0.3 are lower by this much. They lack the times of sealing, and counted events. */
    private static final int OLD_FORMATS = 2;

    /** Rows for one window, checked but not yet added. */
    private record Checked(Window window, Share rows) {}

    private final Settings settings;

    private final RowSpace space;
    private final Progress progress;
    private final SealedHistory archive;
    private final Restoration restoration;
    private final WindowBook book;
    private final Shadows shadows;
    private final Guarding guarding;
    private final ShardReportMerger rootDesk;
    private final RevisionBook revisions;
    private final DeclaredDisks declaredDisks;
    private final Consumer<String> alarm;
    private @Nullable LedgerLeader leader;
    private long ignoredCommits;
    private long refusedCommits;

    /** With every row on the heap. */
    public LedgerState(
            Settings settings, GroupId group, boolean awaitsRestore, SealedStore sealed, Consumer<String> alarm) {
        this(settings, group, awaitsRestore, sealed, RowSpace.onHeap(), alarm);
    }

    /** The alarm hears of refused commits, which only a bug can cause. */
    public LedgerState(
            Settings settings,
            GroupId group,
            boolean awaitsRestore,
            SealedStore sealed,
            RowSpace space,
            Consumer<String> alarm) {
        this.space = space;
        this.settings = settings;
        this.alarm = alarm;
        progress = new Progress(settings, group);
        archive = new SealedHistory(sealed);
        restoration = new Restoration(settings, progress, awaitsRestore);
        book = new WindowBook(settings, progress, archive, restoration, space);
        shadows = new Shadows(settings, progress.isRoot(), space);
        guarding = new Guarding(settings, progress, space, book, archive.baseRows());
        revisions = new RevisionBook(
                settings,
                sealed.adjustments(),
                new RevisionBook.Ledger(
                        progress::timeS, progress::routing, restoration::leastPosition, guarding::leastBuilds));
        declaredDisks = new DeclaredDisks(sealed.adjustments());
        rootDesk = new ShardReportMerger(progress, book, shadows, archive, guarding, revisions.lateStarts());
    }

    /** Rows go to files to stay within it. If even their indexes pass it, {@link Cursors#toFeed} holds workers back. Replicas need not agree on it. */
    public void limitMemory(long bytes) {
        space.limit(bytes);
    }

    /** Has the feeds use positions that no other founding does. Before the first entry, and on all replicas or none. */
    public void useOwnPositions() {
        restoration.useOwnPositions();
    }

    /** An entry that has been decoded, and its rows grouped. That is most of its cost, and needs no state. */
    public static final class Prepared {
        private static final LedgerEntry BLANK =
                new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), null);

        private final @Nullable Resumption resumption;
        private final LedgerEntry entry;
        private final List<Chunk> chunks;

        public Prepared(Bytes bytes) {
            resumption = ResumptionEntry.decode(bytes);
            entry = resumption == null ? LedgerEntry.decode(bytes) : BLANK;
            chunks =
                    entry.commits().stream().map(Chunk::of).map(Chunk::prepared).toList();
        }
    }

    public void apply(Bytes bytes) {
        apply(new Prepared(bytes));
    }

    public void apply(Prepared prepared) {
        if (prepared.resumption != null) {
            restoration.resume(prepared.resumption, book.position(), revisions);
            book.listAgain();
            return;
        }
        LedgerEntry entry = prepared.entry;
        Advance advance = entry.advance();
        if (advance != null && advance.joins(timeS(), epoch())) {
            advance(advance);
        }
        prepared.chunks.forEach(this::take);
        entry.reports().forEach(rootDesk::take);
        entry.root().forEach(everywhere -> shardDesk().followRoot(everywhere));
        if (entry.movesCursors()) {
            guarding.settle().forEach(this::noteRecomputed);
            book.settle();
            archive.sealingTimes.note(progress.sealedThroughS(), timeS());
            shadows.settle(timeS(), progress.routing(), progress::isFinal, progress::lowestS);
        }
        entry.expire().forEach(first -> book.expireBefore(first, entry.spare()));
        // A backup's adjustments come first, so others wait, and are offered again.
        if (!restoration.isAwaited()) {
            entry.adjustments().forEach(revisions::take);
            entry.revisions().forEach(revisions::take);
            entry.revisions()
                    .forEach(step -> declaredDisks.notice(
                            step, timeS(), progress.routing().clusterVersion()));
        }
        if (entry.restore() != null) {
            restoration.take(entry.restore(), archive, revisions);
        }
        space.maintain();
        if (leader != null) {
            leader.applied(entry.id());
        }
    }

    private void advance(Advance advance) {
        for (Epoch epoch : advance.epochs()) {
            if (epoch.number() > epoch()) {
                progress.addEpoch(epoch);
                guarding.cutShortBy(epoch).filter(end -> !isShard()).ifPresent(revisions::ended);
                guarding.addEpoch(epoch);
                revisions.addEpoch(epoch);
                noteDoubt(epoch.order());
                restoration.doubtEarlierClusters(epoch.order(), archive, revisions);
                revisions.lateStarts().patchIn(epoch.number()).ifPresent(this::noteEarlierCommits);
            }
        }
        for (long tickS : advance.ticksS()) {
            if (tickS > timeS()) {
                progress.tick(tickS, shadows, restoration::isSettled);
                guarding.tick(tickS);
                revisions.tick();
            }
        }
    }

    private void noteDoubt(@Nullable LedgerOrder order) {
        if (order != null && order.kind() == LedgerOrder.Kind.DOUBT && !isShard()) {
            long sinceS = Objects.requireNonNull(order.replayAfterS());
            long sealedS = Math.max(progress.firstTickS(), archive.sealingTimes.sealedByS(sinceS));
            revisions.doubt(order, sealedS, progress.sealedThroughS());
        }
    }

    /** A build's first commits can overtake the epoch that names its levels. */
    private void noteEarlierCommits(LevelPatch patch) {
        book.marks(patch.version(), 0, Long.MAX_VALUE)
                .filter(mark -> mark.build().equals(patch.build()) && patch.reaches(mark.window()))
                .map(mark -> Math.max(patch.firstS(), mark.window().startS()))
                .distinct()
                .forEach(fromS -> note(new LateStart(patch.epoch(), fromS, BucketSet.ALL, timeS() + 1)));
    }

    private void note(LateStart start) {
        if (isShard()) {
            revisions.lateStarts().keep(start);
        } else {
            revisions.lateStarts().order(start);
        }
    }

    private void noteRecomputed(LedgerOrder replace) {
        if (!isShard()) {
            revisions.recomputed(replace);
        }
    }

    private void take(Chunk whole) {
        Commit chunk = whole.commit();
        LaneCursors cursors = progress.lanes().get(chunk.lane());
        // Before its tick, the epochs that decide its rows may be missing.
        if (!progress.holds(chunk.partition())
                || cursors == null
                || chunk.toS() > timeS()
                || !cursors.isNext(chunk)
                || guarding.isOutdated(chunk)) {
            ignoredCommits += chunk.last() ? 1 : 0;
            return;
        }
        StagedCommit earlier = cursors.stage(whole, space);
        if (earlier == null) {
            return;
        }
        // The earlier chunks are read twice, since they may not fit in memory together.
        List<Checked> shares = new ArrayList<>();
        if (earlier.chunks().filter(each -> !check(each, new ArrayList<>())).next() == null && check(whole, shares)) {
            earlier.chunks().forEach(each -> {
                List<Checked> own = new ArrayList<>();
                each.blocks().forEach(block -> divide(each.commit(), block, own));
                own.forEach(share -> add(chunk, share));
                count(each.commit(), cursors);
                space.maintain();
            });
            shares.forEach(share -> add(chunk, share));
            count(chunk, cursors);
            cursors.move(chunk.partition(), chunk.toS());
        }
        cursors.unstage(chunk.partition());
    }

    private void count(Commit chunk, LaneCursors cursors) {
        if (!cursors.isRedone(chunk)) {
            book.count(chunk);
        }
    }

    /** Refuses the chunk's commit unless all its rows can be added, as the shares that it lists. */
    private boolean check(Chunk whole, List<Checked> shares) {
        Commit chunk = whole.commit();
        if (!chunk.applies()) {
            refuse(chunk, "its rows are malformed");
            if (hasOnlyAmendmentsMalformed(chunk)) {
                // Another replica may have it in its snapshot, and all must need the same commits.
                book.redoFrom(chunk.lane().version(), chunk.toS());
            }
            return false;
        }
        for (Chunk.Block block : whole.blocks()) {
            if (!divide(chunk, block, shares)) {
                refuse(chunk, "it has rows that are not its own");
                return false;
            }
        }
        return true;
    }

    private boolean hasOnlyAmendmentsMalformed(Commit chunk) {
        return !chunk.lane().shadow()
                && chunk.blocks().stream()
                        .allMatch(block -> RowCheck.applies(block.rows())
                                || chunk.fromS()
                                        >= settings.closesAtS(
                                                Window.containing(settings.largestS(), block.windowStartS())));
    }

    /** The lane's cursor stays, so its worker makes the commit again. */
    private void refuse(Commit commit, String cause) {
        refusedCommits++;
        alarm.accept("refused the commit of " + commit.lane() + " for log " + commit.partition() + " at "
                + Instant.ofEpochSecond(commit.toS()) + ": " + cause);
    }

    /** Gives each row to the windows in which the lane has its bucket. Returns false if some row has none. */
    private boolean divide(Commit commit, Chunk.Block block, List<Checked> shares) {
        Window smallest = new Window(settings.smallestS(), block.windowStartS());
        if (smallest.startS() > commit.toS() || commit.fromS() >= settings.sealsAtS(smallest)) {
            return false;
        }
        BucketSet all = progress.routing().share(commit.lane(), smallest.startS(), settings);
        // Outside a ramp, reading a small block could tell nothing.
        BucketSet present =
                ownsAll(commit.lane(), smallest) ? BucketSet.ALL : block.rows().present();
        if (!all.containsAll(present)) {
            return false;
        }
        for (Window window : windowsAround(commit.lane(), smallest)) {
            BucketSet wanted = bucketsOf(commit.lane(), window);
            if (!block.rows().isEmpty() && !wanted.intersection(present).isEmpty()) {
                shares.add(new Checked(window, block.rows().only(wanted)));
            }
        }
        return true;
    }

    private boolean ownsAll(Lane lane, Window smallest) {
        return windowsAround(lane, smallest).stream()
                .allMatch(window -> bucketsOf(lane, window).equals(BucketSet.ALL));
    }

    private List<Window> windowsAround(Lane lane, Window smallest) {
        return Routing.sizesOf(lane, settings).stream()
                .map(sizeS -> Window.containing(sizeS, smallest.startS()))
                .toList();
    }

    private BucketSet bucketsOf(Lane lane, Window window) {
        return progress.routing().at(window.startS()).buckets(lane);
    }

    private void add(Commit commit, Checked share) {
        if (restoration.isSettled(share.window)) {
            return;
        }
        if (progress.cursors(commit.lane()).isRedone(commit)) {
            book.addAgain(share.window, commit, share.rows);
            return;
        }
        if (!commit.lane().shadow()) {
            book.add(share.window, commit, share.rows);
            revisions
                    .lateStarts()
                    .among(share.window, share.rows::own, commit.toS())
                    .forEach(this::note);
        }
        guarding.add(share.window, commit, share.rows);
        boolean onTrial = !commit.lane().shadow() || commit.lane().role() == Lane.Role.SHADOW;
        Epoch epoch = progress.routing().at(share.window.startS());
        if (onTrial && commit.fromS() < epoch.shadowUntilS(share.window, settings)) {
            shadows.add(share.window, epoch, commit.lane(), share.rows);
        }
    }

    public long timeS() {
        return progress.timeS();
    }

    long epoch() {
        return progress.routing().newestNumber();
    }

    /** A view that is linearizable only inside {@link LedgerLeader.Reply#confirmed}. */
    public LedgerReads reads() {
        return new LedgerReads(
                settings,
                progress,
                book,
                archive,
                restoration,
                shadows,
                rootDesk,
                guarding,
                revisions,
                declaredDisks,
                ignoredCommits,
                refusedCommits,
                space);
    }

    boolean isShard() {
        return progress.group().isLedgerShard();
    }

    ShardDesk shardDesk() {
        return new ShardDesk(progress.group().shard(), progress, book, shadows, guarding, revisions.lateStarts());
    }

    /** Starts to lead. The nonce must be far from every other leader's, past and future. */
    public LedgerLeader lead(Log log, long nonce) {
        follow();
        leader = new LedgerLeader(this, log, nonce);
        return leader;
    }

    /** Stops leading, and fails whatever waits. */
    public void follow() {
        if (leader != null) {
            leader.resign();
            leader = null;
        }
    }

    /** Everything but the sealed store and the files of rows, which are snapshotted beside it. */
    public void write(Consumer<Bytes> frames) {
        space.write(frames);
        writeWithoutRows(frames);
    }

    /** As {@link #write} with the corrections, but the same on all replicas, wherever each keeps its rows. It holds them all in memory. */
    public void describe(Consumer<Bytes> frames) {
        space.withRowsInline(() -> writeWithoutRows(frames));
        frames.accept(Json.encode(reads().corrections()));
    }

    private void writeWithoutRows(Consumer<Bytes> frames) {
        Encoder out = new Encoder().putByte(format()).putVarint(ignoredCommits).putVarint(refusedCommits);
        progress.write(out);
        shadows.write(out);
        restoration.write(out);
        if (progress.isRoot()) {
            rootDesk.write(out);
        }
        guarding.write(out);
        archive.sealingTimes.write(out);
        frames.accept(out.bytes());
        book.write(frames);
    }

    /** Only on a new state. */
    public void read(Supplier<Bytes> frames) {
        Bytes first = space.read(frames);
        boolean old = new Decoder(first).getByte() == format() - OLD_FORMATS;
        Decoder in = new Decoder(first).expectFormat(old ? format() - OLD_FORMATS : format(), "a ledger snapshot");
        ignoredCommits = in.getVarint();
        refusedCommits = in.getVarint();
        progress.read(in, space);
        shadows.read(in);
        restoration.read(in, old);
        if (progress.isRoot()) {
            rootDesk.read(in);
        }
        if (!space.hasRowsInline()) { // Releases up to 0.2 had neither.
            guarding.read(in);
        }
        if (old) {
            archive.sealingTimes.note(progress.sealedThroughS(), timeS());
        } else {
            archive.sealingTimes.read(in);
        }
        book.read(frames, old).forEach((version, tickS) -> {
            alarm.accept("found a malformed amendment of " + version + " at " + Instant.ofEpochSecond(tickS)
                    + " in its snapshot, and has the amendments from then on made again");
            book.redoFrom(version, tickS);
        });
        space.discardUntaken();
        revisions.convert();
    }

    private int format() {
        return progress.isRoot() ? ROOT_FORMAT : FORMAT;
    }
}
