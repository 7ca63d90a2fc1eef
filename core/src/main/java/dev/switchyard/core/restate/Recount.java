package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backfill.GuardedRows;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.impact.Sides;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.LogGaps;
import dev.switchyard.core.revision.RecomputeMark;
import dev.switchyard.core.rows.RowDifference;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds how some sealed windows, computed again by one build, differ from their adjusted totals. Rows and adjustments from a
 * backup stay as they are, unless an archive has brought their events.
 */
final class Recount {
    private static final int LEAST_ADJUSTMENT_BYTES = 24 << 20;

    /** Some rows of the windows within {@code span}, which is itself none. */
    record Piece(Window span, BucketSet buckets, RowShare rows) {}

    /**
     * @param cutMeters the distinct meters that differ, and are left out since the piece has only some of their members
     * @param members by window, how many it now has, if the piece is a part of one distinct meter
     * @param fill about how much of a piece's room it took, from 0 to 1
     * @param sides of the windows that it {@linkplain #showing shows}, a bucket at a time
     */
    record Found(
            List<AdjustmentBlock> blocks,
            Set<Long> cutMeters,
            Map<Window, Long> members,
            double fill,
            List<Sides> sides) {}

    private final RestateHost node;
    private final Settings settings;
    private final List<Long> sizesS;
    private final String version;
    private final Build build;
    private final boolean onlyBackfills;
    private final Predicate<RowReader> included;
    private UnaryOperator<Bytes> narrowed = UnaryOperator.identity();
    private @Nullable Build base;
    private long sinceS = Long.MIN_VALUE;
    /** Otherwise it speaks for the backfills after the mark too, so that all share one tolerance. */
    private boolean isBasePatched;

    private @Nullable RecomputeMark mark;
    private boolean asBilled;
    private @Nullable String tenant;
    private Predicate<Window> shown = window -> false;
    private @Nullable Sweep swept;

    private final Map<Window, Origin> origins = new HashMap<>();
    private final Set<Window> restored = new HashSet<>();
    private final Set<Window> incomplete = new HashSet<>();
    /** They are left out: nothing reads them any more, and their rows are not there to compare. */
    private final Set<Window> expired = new HashSet<>();

    /**
     * @param onlyBackfills whether the windows' own rows are taken as they are
     * @param included the rows that it may change
     */
    Recount(
            RestateHost node,
            List<Long> sizesS,
            String version,
            Build build,
            boolean onlyBackfills,
            Predicate<RowReader> included) {
        this.onlyBackfills = onlyBackfills;
        this.included = included;
        this.sizesS = sizesS;
        this.node = node;
        this.version = version;
        this.build = build;
        settings = node.settings();
    }

    /** Has the base of its windows' guard compute them too, and bill the rows that {@link GuardedRows} gives it. */
    Recount guardedBy(Build guardsBase) {
        base = guardsBase;
        isBasePatched = !guardsBase.equals(node.builds().get(Build.versionOf(guardsBase.id())));
        return this;
    }

    /** Leaves the backfills after a recompute as they are. Null means none. */
    Recount upTo(@Nullable RecomputeMark recompute) {
        mark = recompute;
        return this;
    }

    /** Its guard judges the backfills as they were billed, against its account of them. It needs the log only for a {@link BaseReplay}. */
    static Recount asBilled(RestateHost node, long sizeS, GuardTerms guard, Predicate<RowReader> included) {
        Function<String, Build> named = version -> new Build(Build.id(version, 0), null, Map.of());
        Recount recount =
                new Recount(node, List.of(sizeS), guard.candidate(), named.apply(guard.candidate()), true, included);
        recount.asBilled = true;
        return recount.guardedBy(named.apply(guard.base()));
    }

    /** Reads and computes no other tenant's rows, which must not be included. Null means all. */
    Recount of(@Nullable String named) {
        tenant = named;
        return this;
    }

    /** Has it give both sides of those windows' included rows. Each row comes once. */
    Recount showing(Predicate<Window> windows) {
        shown = windows;
        return this;
    }

    /** Begins to compute what {@link #takeFrom} needs. It must have no guard, no mark and no {@link #since}. */
    Sweep startSweep(long run, Window span, BucketSet buckets, Cut cut) {
        return node.startSweep(run, version, build, scopes(new Piece(span, buckets, RowShare.ALL), cut, null));
    }

    /** From now on its pieces lie in that sweep, and have its cut. */
    void takeFrom(Sweep sweep) {
        swept = sweep;
    }

    /** For a choice among a window's included differences that needs to see them together. */
    Recount narrowedBy(UnaryOperator<Bytes> choice) {
        narrowed = choice;
        return this;
    }

    /** Computes no smallest window before this time, and so needs no log for those. Their rows must not be included. */
    Recount since(long startS) {
        sinceS = startS;
        return this;
    }

    private Window computed(Window span) {
        return span.startS() < sinceS && sinceS < span.endS() ? new Window(span.endS() - sinceS, sinceS) : span;
    }

    /** By version, the ids of the builds that compute it, and that no patch may have replaced. */
    Map<String, String> builds() {
        if (asBilled) {
            return Map.of();
        }
        if (mark != null) {
            return base == null || isBasePatched ? Map.of() : Map.of(Build.versionOf(base.id()), base.id());
        }
        return base == null
                ? Map.of(version, build.id())
                : Map.of(version, build.id(), Build.versionOf(base.id()), base.id());
    }

    /** Refuses unless the logs hold the events of the span, and its windows have sealed. */
    void requirePossible(Window span, Cut cut) {
        node.requireLogsFrom(cut.cursors().size(), computed(span).startS());
        requireWindows(span, cut);
    }

    /** Likewise, but for what only the logs can say. */
    void requireWindows(Window span, Cut cut) {
        requireNoLostEntries(span, cut);
        for (long sizeS : sizesS) {
            sealedRows(within(span, sizeS).toList(), Selection.NONE, RowShare.ALL);
        }
        if (sizesS.stream().allMatch(sizeS -> countKept(span, sizeS) == 0) && !expired.isEmpty()) {
            throw Obstacle.refused(Collections.max(expired) + " has expired");
        }
    }

    /** The ledger may have counted entries that a log gave up, and a backfill among them can be for any earlier window. */
    private void requireNoLostEntries(Window span, Cut cut) {
        long wholeFromS = new LogGaps(cut.unfinished(), settings).wholeFromS();
        if (span.startS() < wholeFromS) {
            throw Obstacle.refused(
                    "`declare-current` gave up entries that may have been billed, and restating without them would take that usage away;"
                            + " restate from " + Instant.ofEpochSecond(wholeFromS)
                            + " on");
        }
    }

    long countKept(Window span, long sizeS) {
        return within(span, sizeS).filter(window -> !expired.contains(window)).count();
    }

    /** By each window's place in the list. Throws {@link RestateHost.TooLarge} if they pass the limit of a piece. */
    private Map<Integer, List<Bytes>> sealedRows(List<Window> windows, Selection rows, RowShare share) {
        Map<Integer, List<Bytes>> found = new HashMap<>();
        long mostBytes = node.limits().pieceBytes();
        long[] keptBytes = {0};
        ObjIntConsumer<Bytes> keep = (block, window) -> {
            Bytes wanted = share.of(block);
            keptBytes[0] += wanted.length();
            if (keptBytes[0] > mostBytes) {
                throw new RestateHost.TooLarge();
            }
            found.computeIfAbsent(window, added -> new ArrayList<>()).add(wanted);
        };
        if (!windows.isEmpty()) {
            node.read(
                            windows.get(0),
                            windows.size(),
                            rows,
                            share.equals(RowShare.ALL) ? mostBytes : Long.MAX_VALUE,
                            keep)
                    .forEach(this::requireSealed);
        }
        return found;
    }

    private void requireSealed(WindowRows read) {
        if (read.expired()) {
            expired.add(read.window());
            return;
        }
        WindowHeader header = read.header();
        if (header == null || !header.sealed()) {
            throw Obstacle.refused(read.window() + " is not sealed yet");
        }
        if (read.origin() == Origin.RESTORED) {
            restored.add(read.window());
        } else if (read.origin() == Origin.INCOMPLETE) {
            incomplete.add(read.window());
        }
        if (!onlyBackfills && read.origin() != Origin.OWN && !isPartOfOwn(read.window())) {
            throw Obstacle.refused(
                    read.window() + " is from before this cluster was restored, so its events are not all here");
        }
    }

    /** Before a planned move, the old cluster seals the first parts of a window that the new one then fills. */
    private boolean isPartOfOwn(Window part) {
        return settings.windowsS().stream()
                .filter(sizeS -> sizeS > part.sizeS())
                .map(sizeS -> Window.containing(sizeS, part.startS()))
                .anyMatch(large -> origins.computeIfAbsent(large, this::originOf) == Origin.OWN);
    }

    private Origin originOf(Window window) {
        return node.read(window, 1, Selection.NONE, 0, (block, first) -> {})
                .get(0)
                .origin();
    }

    static Stream<Window> within(Window span, long sizeS) {
        return Stream.iterate(
                Window.containing(sizeS, span.startS() + sizeS - 1),
                window -> window.endS() <= span.endS(),
                window -> new Window(sizeS, window.endS()));
    }

    /** Throws {@link RestateHost.TooLarge} if the piece does not fit. */
    Found differences(Piece piece, Cut cut) {
        Supplier<WindowTables> replay = swept == null
                ? computeAgain(version, build, piece, cut, mark)
                : swept.start(piece.span, piece.buckets, piece.rows);
        Map<Window, List<AdjustmentBlock>> earlier;
        WindowTables again;
        try {
            earlier =
                    fetch(sizesS, piece, cut.newest()).stream().collect(Collectors.groupingBy(AdjustmentBlock::window));
        } finally {
            again = replay.get(); // Even if the piece is too large, or the replays of its halves would pile up.
        }
        String baseVersion = base == null ? version : Build.versionOf(base.id());
        WindowTables ofBase = base == null
                ? again
                : computeAgain(baseVersion, base, piece, cut, isBasePatched ? mark : null)
                        .get();
        double fill = (double) Math.max(again.memoryBytes(), ofBase.memoryBytes())
                / node.limits().pieceBytes();
        History history = cut.inheritedPosition() == 0 ? null : node.history();
        Found found = new Found(new ArrayList<>(), new TreeSet<>(), new HashMap<>(), fill, new ArrayList<>());
        long bytes = 0;
        for (long sizeS : sizesS) {
            List<Window> windows = within(piece.span, sizeS).toList();
            Map<Integer, List<Bytes>> sealed = sealedRows(windows, new Selection(tenant, piece.buckets), piece.rows);
            for (int i = 0; i < windows.size(); i++) {
                Window window = windows.get(i);
                if (expired.contains(window)) {
                    continue;
                }
                List<Bytes> rows = sealed.getOrDefault(i, List.of());
                List<AdjustmentBlock> blocks = earlier.getOrDefault(window, List.of());
                long inherited = history == null || asBilled
                        ? 0
                        : history.positionWithoutEvents(window, cut.inheritedPosition());
                if (incomplete.contains(window) && hasInherited(blocks, inherited)) {
                    blocks = withPeaksOfParts(blocks, inherited, ofParts(window, piece, inherited));
                }
                RowTable adjusted = adjusted(rows, blocks, Long.MAX_VALUE);
                List<Bytes> kept = onlyBackfills || restored.contains(window) ? rows : List.of();
                RowTable billed = asBilled ? adjusted(List.of(), blocks, Long.MAX_VALUE) : again.of(window);
                if (!isBasePatched) {
                    billed = withLaterBackfills(billed, blocks);
                }
                Predicate<RowReader> byBase = row -> false;
                if (base != null) {
                    RowTable measure = asBilled ? baseSide(window, piece, blocks, billed, cut) : ofBase.of(window);
                    GuardedRows both = guardedRows(window, piece, billed, measure);
                    GuardedRows.Verdict verdict = hasInherited(blocks, inherited) ? both.alone() : judge(window, both);
                    if (isBasePatched && mark != null) {
                        BaseAccount account = new BaseAccount(node, window, piece, blocks, cut);
                        GuardedRows all =
                                guardedRows(window, piece, withLaterBackfills(billed, blocks), account.rows());
                        verdict = new GuardedRows.Verdict(
                                account.ofBaseUpTo(mark.position(), verdict, judge(window, all), both.alone()),
                                verdict.found());
                    }
                    billed = both.billed(verdict);
                    byBase = verdict.ofBase();
                }
                RowTable wanted =
                        wanted(kept, blocks, inherited, isBasePatched ? withLaterBackfills(billed, blocks) : billed);
                Bytes changed = narrowed.apply(RowReader.rowsWhere(included, RowDifference.between(adjusted, wanted)));
                if (shown.test(window) && piece.rows.distinctMeters() == null) {
                    addSides(window, piece, adjusted, wanted, changed, found.sides);
                }
                if (piece.rows.cutsMeters() && piece.rows.distinctMeters() == null) {
                    changed = withoutMembers(changed, found.cutMeters);
                } else if (piece.rows.cutsMeters()) {
                    found.members.put(window, countMembers(wanted));
                }
                List<AdjustmentBlock> made = new ArrayList<>(AdjustmentBlock.restated(
                        window, version, RowReader.rowsWhere(byBase.negate(), changed), wanted));
                made.addAll(
                        AdjustmentBlock.restated(window, baseVersion, RowReader.rowsWhere(byBase, changed), wanted));
                found.blocks.addAll(made);
                bytes += made.stream().mapToLong(AdjustmentBlock::bytes).sum();
                if (bytes > node.limits().pieceBytes()) {
                    throw new RestateHost.TooLarge();
                }
            }
        }
        return found;
    }

    private void addSides(
            Window window, Piece piece, RowTable before, RowTable after, Bytes changed, List<Sides> into) {
        if (before.size() + after.size() == 0) {
            return;
        }
        RowTable differing = new RowTable();
        differing.addAll(changed);
        piece.buckets.stream()
                .mapToObj(bucket -> new Sides(
                        window,
                        RowReader.rowsWhere(included, before.block(bucket)),
                        RowReader.rowsWhere(included, after.block(bucket)),
                        differing.block(bucket)))
                .filter(sides -> !sides.before().isEmpty() || !sides.after().isEmpty())
                .forEach(into::add);
    }

    /** An order names whole buckets. Their rows that passed without their windows' help are not measured again, or a neighbour would decide their price. */
    private RowTable baseSide(Window window, Piece piece, List<AdjustmentBlock> blocks, RowTable billed, Cut cut) {
        BaseAccount account = new BaseAccount(node, window, piece, blocks, cut);
        BaseReplay replay = new BaseReplay(node, window, cut);
        if (!replay.isNeeded()) {
            return account.rows();
        }
        Predicate<RowReader> inDoubt = guardedRows(window, piece, billed, account.asFirstMeasured())
                .alone()
                .ofBase()
                .or(account.inherited())
                // Where the owner made no row, the lost account was all that told of a backfill.
                .or(account.rowsOf(any -> true).negate().and(row -> replay.isRestored()));
        Predicate<RowReader> beyond =
                account.rowsOf(replay::misses).or(row -> !replay.buckets().contains(row.bucket()));
        account.requireKnown(inDoubt.and(beyond).and(included));
        Predicate<RowReader> replayed = inDoubt.and(beyond.negate());
        RowTable side = new RowTable();
        side.addAll(RowReader.rowsWhere(replayed.negate(), account.rows().encode()));
        replay.build().ifPresent(code -> {
            requirePossible(window, cut);
            Piece own = new Piece(window, piece.buckets.intersection(replay.buckets()), piece.rows);
            side.addAll(RowReader.rowsWhere(
                    replayed,
                    startReplay(Build.versionOf(code.id()), code, own, cut, null)
                            .get()
                            .of(window)
                            .encode()));
        });
        if (replay.mayHaveOtherPrices()) {
            // Nothing tells whether a row that fails now had used a share.
            Predicate<RowReader> fails =
                    judge(window, guardedRows(window, piece, billed, side)).ofBase();
            account.requireKnown(fails.and(account.inherited()).and(included));
        }
        return side;
    }

    /** Those after the mark, as they were billed. */
    private RowTable withLaterBackfills(RowTable mended, List<AdjustmentBlock> blocks) {
        if (mark == null) {
            return mended;
        }
        long position = mark.position();
        RowTable all = new RowTable();
        all.addAll(mended.encode());
        blocks.stream()
                .filter(block -> block.position() > position && !block.restated())
                .forEach(block -> all.addAll(block.rows()));
        return all;
    }

    /** Backfills get what is left of their rows' shares, if that is known. */
    private GuardedRows.Verdict judge(Window window, GuardedRows both) {
        if (node.timeline().routing().at(window.startS()).clusterVersion() < ClusterVersion.SECOND) {
            return both.alone();
        }
        GuardedSides sides = node.guardedSides(window, both.undecided());
        return switch (sides.certainty()) {
            case EXACT -> both.onTopOf(sides);
            case ROUGH -> both.alone();
            case NOT_YET -> throw Obstacle.unsure("a shard of the ledger has yet to seal " + window);
        };
    }

    /** Some of a distinct row's members say nothing certain of the whole. */
    private GuardedRows guardedRows(Window window, Piece piece, RowTable own, RowTable ofBase) {
        Epoch epoch = node.timeline().routing().at(window.startS());
        List<String> exempt = Objects.requireNonNull(epoch.guard()).expectDiff();
        Predicate<RowReader> cut = row -> row.aggregate() == Aggregate.DISTINCT && !exempt.contains(row.meter());
        if (piece.rows.cutsMeters()
                && piece.rows.distinctMeters() != null
                && !RowReader.rowsWhere(cut, RowDifference.between(own, ofBase)).isEmpty()) {
            throw Obstacle.refused("a distinct row of " + window
                    + " has too many members for its guard to compare; use a larger heap");
        }
        return new GuardedRows(window, epoch, own, ofBase);
    }

    private static boolean hasInherited(List<AdjustmentBlock> blocks, long inheritedPosition) {
        return blocks.stream().anyMatch(block -> block.position() <= inheritedPosition);
    }

    /** The piece's adjustments of the smallest windows in this one. */
    private List<AdjustmentBlock> ofParts(Window window, Piece piece, long throughPosition) {
        List<Long> smallerS = settings.windowsS().stream()
                .filter(sizeS -> sizeS < window.sizeS())
                .limit(1)
                .toList();
        return fetch(smallerS, new Piece(window, piece.buckets, piece.rows), throughPosition);
    }

    /**
     * Where a backup's cluster restated a largest, smallest or latest amount in the window's parts alone, puts the parts'
     * amounts in the place of the window's. A difference that replaces would otherwise bring the old amount back.
     *
     * @param ofParts all of one size, and each window's in order
     */
    static List<AdjustmentBlock> withPeaksOfParts(
            List<AdjustmentBlock> blocks, long inheritedPosition, List<AdjustmentBlock> ofParts) {
        RowTable restated = new RowTable();
        ofParts.stream().filter(AdjustmentBlock::restated).forEach(block -> restated.addAll(block.rows()));
        Predicate<RowReader> outdated = row -> !RowDifference.subtracts(row.mergesAs()) && restated.hasSeriesOf(row);
        Map<Window, RowTable> parts = new HashMap<>();
        ofParts.forEach(block -> parts.computeIfAbsent(block.window(), first -> new RowTable())
                .addAll(RowReader.rowsWhere(outdated, block.rows())));
        Encoder peaks = new Encoder();
        parts.values().forEach(part -> writeAmountsAlone(part, peaks));
        Stream<AdjustmentBlock> first = blocks.stream()
                .filter(block -> block.position() <= inheritedPosition)
                .limit(1)
                .map(block -> block.narrowedTo(peaks.bytes()));
        Stream<AdjustmentBlock> rest = blocks.stream()
                .map(block -> block.position() > inheritedPosition
                        ? block
                        : block.narrowedTo(RowReader.rowsWhere(outdated.negate(), block.rows())));
        return Stream.concat(first, rest).toList();
    }

    /** With no count, and as amounts that merge, though a restated one has replaced its own window's. */
    private static void writeAmountsAlone(RowTable part, Encoder out) {
        for (RowReader row = new RowReader(part.encode()); row.next(); ) {
            RowState state = row.state();
            new RowState()
                    .set(0, state.amount())
                    .at(state.timeNanos())
                    .declared(state.isDeclared())
                    .write(out.putRaw(row.seriesBytes()));
        }
    }

    /** What was computed again comes last, or a maximum that an earlier cluster restated would replace it. */
    static RowTable wanted(List<Bytes> keptRows, List<AdjustmentBlock> blocks, long inheritedPosition, RowTable again) {
        if (keptRows.isEmpty() && !hasInherited(blocks, inheritedPosition)) {
            return again;
        }
        RowTable wanted = adjusted(keptRows, blocks, inheritedPosition);
        wanted.addAll(again.encode());
        return wanted;
    }

    private static RowTable adjusted(List<Bytes> rows, List<AdjustmentBlock> blocks, long throughPosition) {
        RowTable table = new RowTable();
        rows.forEach(table::addAll);
        blocks.stream()
                .filter(block -> block.position() <= throughPosition)
                .forEach(block -> table.addAll(block.rows()));
        return table;
    }

    private static long countMembers(RowTable ofOneMeter) {
        long count = 0;
        for (RowReader row = new RowReader(ofOneMeter.encode()); row.next(); ) {
            count += Long.signum(row.count() - row.withoutValue());
        }
        return count;
    }

    private static Bytes withoutMembers(Bytes rows, Set<Long> meters) {
        for (RowReader row = new RowReader(rows); row.next(); ) {
            if (row.aggregate() == Aggregate.DISTINCT) {
                meters.add(RowShare.meterOf(row));
            }
        }
        return RowReader.rowsWhere(row -> row.aggregate() != Aggregate.DISTINCT, rows);
    }

    /** With just the backfilled events that the cut's adjustments hold, so that both sides count the same events. */
    private Supplier<WindowTables> computeAgain(
            String name, Build code, Piece piece, Cut cut, @Nullable RecomputeMark until) {
        return asBilled ? () -> new WindowTables(settings.smallestS()) : startReplay(name, code, piece, cut, until);
    }

    private Supplier<WindowTables> startReplay(
            String name, Build code, Piece piece, Cut cut, @Nullable RecomputeMark until) {
        return node.startReplay(name, code, scopes(piece, cut, until), piece.rows);
    }

    /** By log. */
    private List<Task.Scope> scopes(Piece piece, Cut cut, @Nullable RecomputeMark until) {
        int clusterVersion = node.timeline().routing().clusterVersion();
        return IntStream.range(0, cut.cursors().size())
                .mapToObj(log -> until == null ? cut.cursors().get(log) : until.cursorOf(log))
                .map(cursor -> new Task.Scope(computed(piece.span), piece.buckets, cursor, onlyBackfills)
                        .of(tenant, clusterVersion))
                .toList();
    }

    private List<AdjustmentBlock> fetch(List<Long> ofSizesS, Piece piece, long throughPosition) {
        List<AdjustmentBlock> found = new ArrayList<>();
        for (long sizeS : ofSizesS) {
            AdjustmentSpan left = new AdjustmentSpan(
                    new Window(sizeS, piece.span.startS()),
                    piece.span.endS(),
                    new Selection(null, piece.buckets),
                    throughPosition,
                    null);
            for (long bytes = 0; left != null; ) {
                AdjustmentSpan.Page page = node.firstPage(left);
                for (AdjustmentBlock block : page.blocks()) {
                    AdjustmentBlock wanted = block.narrowedTo(
                            piece.rows.of(tenant == null ? block.rows() : RowReader.rowsOf(tenant, block.rows())));
                    found.add(wanted);
                    bytes += wanted.bytes();
                }
                if (bytes > Math.max(LEAST_ADJUSTMENT_BYTES, node.limits().pieceBytes())) {
                    throw new RestateHost.TooLarge();
                }
                left = left.after(page);
            }
        }
        return found;
    }
}
