package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.LedgerVitals;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.level.LevelDoubt;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.revision.AbsentOwners;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.RecomputeMark;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The questions that the ledger answers. Use it on the ledger's thread, before the next entry is applied. */
public final class LedgerReads {
    private static final int RECENT_WINDOWS = 40;
    private static final int MOST_FLAWS_NAMED = 5;

    /** How many flushes a partition may be ahead of the slowest while the ledger is full. Each pause costs a replay of one. */
    private static final int LEAD_FLUSHES = 4;

    /** After this long with no window, a lane is left out of the summary, which so does not grow with retired versions. */
    private static final long FORGET_IDLE_AFTER_S = 3600;

    private final Settings settings;
    private final Progress progress;
    private final WindowBook book;
    private final SealedHistory archive;
    private final Restoration restoration;
    private final Shadows shadows;
    private final ShardReportMerger rootDesk;
    private final Guarding guarding;
    private final RevisionBook revisions;
    private final DeclaredDisks declaredDisks;
    private final long ignoredCommits;
    private final long refusedCommits;
    private final RowSpace space;

    LedgerReads(
            Settings settings,
            Progress progress,
            WindowBook book,
            SealedHistory archive,
            Restoration restoration,
            Shadows shadows,
            ShardReportMerger rootDesk,
            Guarding guarding,
            RevisionBook revisions,
            DeclaredDisks declaredDisks,
            long ignoredCommits,
            long refusedCommits,
            RowSpace space) {
        this.settings = settings;
        this.progress = progress;
        this.book = book;
        this.archive = archive;
        this.restoration = restoration;
        this.shadows = shadows;
        this.rootDesk = rootDesk;
        this.guarding = guarding;
        this.revisions = revisions;
        this.declaredDisks = declaredDisks;
        this.ignoredCommits = ignoredCommits;
        this.refusedCommits = refusedCommits;
        this.space = space;
    }

    public boolean isFinal(Window window) {
        return book.isFinal(window);
    }

    /** Once true it stays so, and the window can be read without a barrier. */
    public boolean isSealed(Window window) {
        return book.isSealed(window);
    }

    /** A null tenant means all. */
    public WindowRows window(Window window, @Nullable String tenant) {
        return windowLater(window, Selection.of(tenant), true).get().whole();
    }

    /**
     * Quick. The result does the rest on any thread, and gives the window as it is now, unless it has expired by then.
     *
     * @param traced false if the ticks of its amendments may be left out; they are most of a month's read
     */
    public Supplier<WindowScan> windowLater(Window window, Selection rows, boolean traced) {
        Supplier<WindowScan> read = book.read(window, rows, traced);
        if (!mayLackAdditions(window, rows)) {
            return read;
        }
        return () -> {
            WindowScan scan = read.get();
            return new WindowScan(scan.head().lackingAdditions(), scan.blocks());
        };
    }

    /** The other flaws are of adjustments, which a window's own rows do not hold. */
    private boolean mayLackAdditions(Window window, Selection rows) {
        for (Flaw flaw : revisions.unfinished().flaws()) {
            Tenants flawed = Set.of(Flaw.Cause.LATE_ADDITION, Flaw.Cause.LOST_ENTRIES, Flaw.Cause.UNREPLACED)
                            .contains(flaw.cause())
                    ? flaw.cells().at(window)
                    : Tenants.NONE;
            if (flawed.any()
                    && flawed.intersection(Tenants.named(rows.tenant()))
                            .intersection(Tenants.of(Objects.requireNonNullElse(rows.buckets(), BucketSet.ALL)))
                            .any()) {
                return true;
            }
        }
        return false;
    }

    /**
     * A shard's rows of windows as the root has shown them, for any thread to get. None if this replica is before or past
     * one of those states, in which case the reader starts again at the root.
     */
    public List<Supplier<WindowScan>> shardRowsLater(List<AsOf> windows, Selection rows) {
        List<Supplier<WindowScan>> found = new ArrayList<>();
        for (AsOf wanted : windows) {
            Supplier<WindowScan> read = book.readAsOf(wanted, rows);
            if (read == null) {
                return List.of();
            }
            found.add(read);
        }
        return found;
    }

    /** Of a guarded window, for the series of those rows, which this group must hold. Any thread may get them. */
    public Supplier<GuardedSides> sidesLater(Window window, Bytes wanted) {
        if (!book.isSealed(window)) {
            return guarding.sides(window, wanted);
        }
        boolean exact = restoration.eraOf(window) == null
                && progress.routing().at(window.startS()).clusterVersion() >= ClusterVersion.SECOND;
        return exact && guarding.holds(window)
                ? guarding.sides(window, wanted)
                : () -> archive.sides(window, wanted, exact);
    }

    /** The root's answer to a shard. */
    public ShardReportReply standing(int shard) {
        return rootDesk.standing(shard);
    }

    /** Empty until the window opens. */
    public Optional<Epoch> owners(Window window) {
        return Optional.ofNullable(book.epoch(window));
    }

    /** What a backup begins with. Empty before the first tick, and while a restore is awaited. */
    public Optional<History> history() {
        return Optional.ofNullable(book.history());
    }

    /** The next sealed windows of a backup, as frames. Any thread may get them. */
    public Supplier<Bytes> backupFrames(long afterPosition, long throughPosition) {
        return () -> archive.frames(afterPosition, throughPosition);
    }

    /** None shows until a restore is done. */
    public long timeS() {
        return progress.timeS();
    }

    public AdjustmentView adjustments() {
        return revisions.adjustments().through(restoration.isAwaited() ? 0 : Long.MAX_VALUE);
    }

    public InvoiceStanding invoiceStanding(InvoiceStanding.Query query) {
        long fromS = query.runs().stream().mapToLong(WindowRun::fromS).min().orElse(Long.MAX_VALUE);
        Unfinished unfinished =
                new Unfinished(dueOrders(), revisions.unfinished().flaws());
        InvoiceStanding standing = unfinished
                .standingOf(query, adjustments().newest(), query.runs().stream().allMatch(this::isSealed))
                .lackingCorrectionsAfter(Era.firstLossAfter(fromS, restoration.eras(), restoration.completeFromS()));
        History history = historyWithLevels();
        return history == null || query.runs().isEmpty()
                ? standing
                : new Obstacles(history, revisions.unfinished(), settings).withLevels(standing, query);
    }

    /** If it awaits nothing else, it awaits backfills while the tenant's bucket is held. Only the logs know whether any are left. */
    public InvoiceStanding tenantStanding(String tenant, List<WindowRun> runs) {
        InvoiceStanding standing = invoiceStanding(new InvoiceStanding.Query(tenant, runs));
        return standing.awaited() == null && adjustments().isHeld(Partitioner.bucket(tenant))
                ? standing.awaitingBackfills()
                : standing;
    }

    /** Quick. The result does the rest on any thread, and is empty if the cluster has no levels. */
    public Supplier<Optional<LevelQuery.Answer>> levelsLater(LevelQuery query) {
        Optional<LevelHistory> levels = Optional.ofNullable(levels());
        AdjustmentView adjustments = adjustments();
        return () -> levels.map(history -> history.answer(query, adjustments, archive::firstWithRowsS));
    }

    private boolean hasLevels() {
        return progress.routing().hasLevels()
                || restoration.eras().stream().anyMatch(era -> era.routing().hasLevels());
    }

    private @Nullable LevelHistory levels() {
        History history = historyWithLevels();
        return history == null ? null : new LevelHistory(history, settings);
    }

    /** Null if no build has ever defined one, and while a restore is awaited. */
    private @Nullable History historyWithLevels() {
        History history = hasLevels() ? book.history() : null;
        return history == null
                ? null
                : history.with(new Era.Corrections(restoration.inheritedPosition(), revisions.heads()));
    }

    private List<Order> dueOrders() {
        return revisions.unfinished().orders().stream()
                .filter(order -> order.isDue(this::isSealed))
                .toList();
    }

    public BackfillStanding backfillStanding(int partition) {
        return new BackfillStanding(adjustments().cursor(partition), heads());
    }

    private List<Head> heads() {
        List<Era> eras = restoration.eras();
        List<Head> withOtherCode = Era.ownersLeftBehind(eras, settings);
        List<Head> later = new ArrayList<>(withOtherCode);
        eras.forEach(era -> era.heads().map(era::afterRestore).forEach(later::add));
        later.addAll(revisions.heads());
        Stream<Head> withLevels = IntStream.range(0, eras.size())
                .boxed()
                .flatMap(era -> ownersWithLevels(eras, era, later))
                .filter(owner -> withOtherCode.stream().noneMatch(other -> other.covers(owner)));
        return Stream.concat(withLevels, later.stream()).toList();
    }

    private Stream<Head> ownersWithLevels(List<Era> eras, int number, List<Head> later) {
        Era era = eras.get(number);
        Routing own = progress.routing();
        boolean keepsToOwn = !own.epochs().isEmpty() && own.clusterVersion() >= ClusterVersion.SECOND;
        return AbsentOwners.leftBehind(
                        era.routing(), number == 0 ? 0 : eras.get(number - 1).timeS(), era.timeS(), own, settings)
                .map(owner -> AbsentOwners.fitForHandOver(owner, later, settings))
                .map(owner -> keepsToOwn ? AbsentOwners.keptToOwn(owner, number, era.routing(), settings) : owner);
    }

    public Cut corrections() {
        AdjustmentView view = adjustments();
        return new Cut(
                view.newest(),
                view.cursors(logs()),
                heads(),
                revisions.unfinished(),
                dueOrders(),
                revisions.drafts(),
                revisions.endedDrafts(),
                leastBuilds(),
                epoch(),
                restoration.inheritedPosition(),
                RecomputeMark.of(revisions.unfinished().toMend(), view.store()),
                revisions.workUnderWay());
    }

    /** With what has ended of late, oldest first. */
    public List<Work> work() {
        return revisions.work();
    }

    /** Empty if there is none. */
    public Bytes pageOfWork(long id, Work.Shelf shelf, int page) {
        return revisions.pageOfWork(id, shelf, page);
    }

    /** It looks at only those windows that are overdue or recent. */
    private boolean isSealed(WindowRun run) {
        long throughS = sealedThroughS();
        return run.count() == 0
                || (!restoration.isAwaited()
                        && LongStream.range(0, run.count())
                                .mapToObj(back -> run.window(run.count() - 1 - back))
                                .takeWhile(window -> settings.sealsAtS(window) > throughS)
                                .allMatch(this::isSealed));
    }

    /** See {@link Restoration#isForeign}. */
    public boolean isForeign(long position, long newest) {
        return restoration.isForeign(position, newest);
    }

    /** As {@link #isForeign}, and see {@link Restoration#isLostAdjustment}. */
    public boolean isForeignAdjustment(long position) {
        return isForeign(position, adjustments().newest()) || restoration.isLostAdjustment(position);
    }

    /** The newest that it has. */
    public long epoch() {
        return progress.routing().newestNumber();
    }

    /** By patched version, the oldest build whose adjustments are taken. */
    public Map<String, String> leastBuilds() {
        return guarding.leastBuilds();
    }

    /** See {@link Restoration#inheritedThroughS}. Empty while a restore is awaited. */
    public Optional<Long> inheritedThroughS() {
        return restoration.isAwaited() ? Optional.empty() : Optional.of(restoration.inheritedThroughS());
    }

    /** Of the logs whose rows this group holds. */
    public List<Stint> stints() {
        return book.stints.recent();
    }

    public RestoreProgress restoreProgress() {
        return restoration.report();
    }

    /** Every window that is due by this tick has sealed. */
    public long sealedThroughS() {
        return progress.sealedThroughS();
    }

    /** Copies of sealed windows hold only while this stays the same. See {@link DeclaredDisks}. */
    public long historyMark() {
        return declaredDisks.mark();
    }

    /** Whether retention has yet to pass any of these windows. */
    public boolean keepsAll(List<WindowRun> runs) {
        return runs.stream().allMatch(run -> run.fromS() >= archive.kept().fromS(run.sizeS()));
    }

    /** The position of the newest change. */
    public long position() {
        return book.position();
    }

    public List<WindowHeader> changes(long afterPosition, int limit) {
        return book.changes(afterPosition, limit);
    }

    public long[] traffic() {
        return book.traffic();
    }

    public int logs() {
        return progress.logs();
    }

    /** A log that the ledger has not yet heard of gets no lane to feed, and may trim nothing. */
    public Cursors cursors(int partition) {
        if (partition >= logs()) {
            return new Cursors(partition, 0, List.of(), List.of());
        }
        List<Cursors.Cursor> busy = new ArrayList<>();
        progress.lanes().forEach((lane, cursors) -> {
            long cursorS = cursors.cursorS(partition);
            if (lane.hasWorker()
                    && (cursorS < Math.max(progress.timeS(), cursors.busyUntilS()) || mayGetWindows(lane))) {
                busy.add(new Cursors.Cursor(lane, cursorS));
            }
        });
        long holdAfterS = holdAfterS();
        List<Lane> heldBack = holdAfterS == Long.MAX_VALUE
                ? List.of()
                : busy.stream()
                        .filter(cursor ->
                                !cursor.lane().shadow() && cursor.tickS() > holdAfterS && !isAwaitedByRecompute(cursor))
                        .map(Cursors.Cursor::lane)
                        .toList();
        return new Cursors(partition, progress.timeS(), busy, heldBack);
    }

    /** A recompute ends only once its owner has caught up, and the patch that would free the ledger may wait for that end. */
    private boolean isAwaitedByRecompute(Cursors.Cursor owner) {
        return guarding.recomputedThroughS(owner.lane().version()).stream()
                .anyMatch(throughS -> owner.tickS() <= throughS + LEAD_FLUSHES * settings.flushS());
    }

    /** Windows pile up only because some cursor lags. That one is never held, so whatever frees it frees them all. */
    private long holdAfterS() {
        return space.memoryBytes() > space.limitBytes()
                ? Math.max(progress.settledS(), progress.firstTickS()) + LEAD_FLUSHES * settings.flushS()
                : Long.MAX_VALUE;
    }

    private boolean mayGetWindows(Lane lane) {
        return !progress.routing().newest().buckets(lane).isEmpty();
    }

    /**
     * For each size that has a limit, the first window to keep, if an older one is still stored.
     *
     * @param inForceAtS a log time at which this was the retention; it may have been raised since
     */
    public List<Window> expiring(Retention retention, long inForceAtS) {
        if (restoration.isAwaited()) {
            return List.of(); // It might be applied just after the restore's end.
        }
        long nowS = Math.min(inForceAtS, progress.timeS());
        long sealDelayS = Math.max(settings.latenessS(), settings.graceS());
        LevelHistory levels = levels();
        return retention.windowsS().entrySet().stream()
                .map(keep -> Window.containing(
                        keep.getKey(), archive.sealingTimes.sealedByS(nowS - keep.getValue()) - sealDelayS))
                .map(first -> levels == null ? first : levels.firstKept(first))
                .filter(first -> first.startS() > Math.max(0, archive.kept().fromS(first.sizeS())))
                .toList();
    }

    /** A period is billed from the parts of an incomplete window, so those last as long as it does. */
    List<WindowRun> toSpare(List<Window> firstKept) {
        long fromS = archive.kept().fromS(settings.largestS());
        return firstKept.stream()
                .flatMap(first -> restoration.partsOfIncomplete(first.sizeS(), fromS))
                .toList();
    }

    public LedgerSummary summary() {
        List<LedgerSummary.LaneProgress> lanes = new ArrayList<>();
        long forgottenS = restoration.isAwaited() ? 0 : progress.allSealedS() - FORGET_IDLE_AFTER_S;
        progress.lanes().forEach((lane, cursors) -> {
            if (cursors.busyUntilS() > forgottenS || mayGetWindows(lane)) {
                lanes.add(cursors.progress(lane, isDrained(lane, cursors)));
            }
        });
        List<LedgerSummary.WindowState> recent = new ArrayList<>();
        for (long sizeS : progress.timeS() == 0 ? List.<Long>of() : settings.windowsS()) {
            for (int back = RECENT_WINDOWS - 1; back >= 0; back--) {
                recent.add(state(Window.containing(sizeS, progress.timeS() - back * sizeS)));
            }
        }
        LedgerVitals vitals = rootDesk.withShards(vitals());
        return new LedgerSummary(
                progress.timeS(),
                progress.routing().newestNumber(),
                lanes,
                recent,
                shadows.comparisons(),
                restoration.withSettled(guarding.sealing()).withBackfill(revisions.finding()),
                revisions.unfinished().toMend(),
                vitals.ignoredCommits(),
                vitals.refusedCommits(),
                vitals.memory(),
                openDoubt(),
                revisions.unfinished().flaws().stream()
                        .filter(flaw -> flaw.awaitsWord()
                                || (!flaw.inherited()
                                        && flaw.cells().any()
                                        && flaw.cells().span().endS() > progress.timeS() - Flaw.LOG_KEPT_S))
                        .limit(MOST_FLAWS_NAMED)
                        .map(Flaw::describe)
                        .toList(),
                revisions.workUnderWay().stream().map(WorkStatus::of).toList());
    }

    private @Nullable String openDoubt() {
        Unfinished left = revisions.unfinished();
        return Stream.ofNullable(left.flaws().isEmpty() && restoration.eras().isEmpty() ? null : levels())
                .flatMap(levels -> levels.doubts(left).stream())
                .filter(LevelDoubt::isOpen)
                .map(LevelDoubt::describe)
                .findFirst()
                .orElse(null);
    }

    LedgerVitals vitals() {
        return new LedgerVitals(
                ignoredCommits,
                refusedCommits,
                new LedgerSummary.Memory(space.memoryBytes(), space.limitBytes(), holdAfterS() < progress.timeS()));
    }

    /** A window that it shares with a slower version, or with one that is being recomputed, is not sealed, however far it has come itself. */
    private boolean isDrained(Lane lane, LaneCursors cursors) {
        if (lane.shadow()) {
            return lane.role() == Lane.Role.SHADOW
                    ? shadows.isDrained(lane)
                    : cursors.lowestS() >= cursors.busyUntilS();
        }
        if (restoration.isAwaited() && cursors.busyUntilS() > 0) {
            return false; // No window is sealed before the restore has ended.
        }
        Map<String, Long> sealedS = Sealing.sealedOf(lane.version(), progress.sealedS(), progress.holds());
        return cursors.lowestS() >= cursors.busyUntilS()
                && progress.routing().epochs().stream()
                        .filter(epoch -> !epoch.buckets(lane).isEmpty())
                        .flatMap(epoch -> epoch.owners().keySet().stream())
                        .allMatch(partner -> sealedS.getOrDefault(partner, 0L) >= cursors.busyUntilS());
    }

    private LedgerSummary.WindowState state(Window window) {
        boolean lost = restoration.origin(window) == Origin.INCOMPLETE;
        WindowHeader header = lost ? null : book.header(window);
        long epoch = progress.routing().at(window.startS()).number();
        return new LedgerSummary.WindowState(
                window,
                epoch,
                header == null ? 0 : header.version(),
                header != null && header.sealed(),
                lost || (header != null && mayLackAdditions(window, Selection.ALL)));
    }
}
