package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.adjustment.Cut;
import dev.switchyard.core.adjustment.RestateOrder;
import dev.switchyard.core.adjustment.RestateRuns;
import dev.switchyard.core.adjustment.RestatedSpans;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.restate.Recount.Piece;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the sealed windows within a span again, and records how they differ from their adjusted totals. It works in
 * pieces, oldest first: some windows, and as many buckets, or rows of one bucket, as fit its memory. Each piece is right
 * by itself, so a run that fails half way is simply run again.
 */
public final class Restatement {
    private static final int MAX_PASSES = 5;
    private static final int MAX_LISTED = 1000;

    private final RestateHost node;
    private final Settings settings;
    private final Recount recount;
    private final Window whole;
    private final String version;
    private final Build build;
    private final boolean dryRun;
    /** False while it mends stale backfills, which the ledger lists itself. */
    private final boolean marksSpan;

    private final List<RestateReport.Difference> listed = new ArrayList<>();
    /** By {@link RowShare#meterOf}, the names of the distinct meters that differ, and that were compared in parts. */
    private final Map<Long, String> cutMeters = new HashMap<>();

    /** Among the {@link RestateRuns}; 0 until it may record. */
    private long run;

    private @Nullable String leftOut;
    private long count;
    private boolean hasOffered;

    /** @param mended null unless it mends stale backfills; then the meters that it takes */
    private Restatement(
            RestateHost node,
            Window whole,
            String version,
            Build build,
            boolean dryRun,
            @Nullable Predicate<String> mended) {
        this.whole = whole;
        marksSpan = mended == null;
        this.node = node;
        this.version = version;
        this.build = build;
        this.dryRun = dryRun;
        settings = node.settings();
        recount = new Recount(node, marksSpan ? settings.windowsS() : List.of(whole.sizeS()), version, build, mended);
    }

    /** Computes only the backfills again, of that one window and those buckets. */
    static void mend(RestateHost node, StaleBackfills.Stale stale) {
        Map<String, Build> deployed = node.builds();
        Map<String, String> used = new HashMap<>();
        for (StaleBackfills.Share share :
                stale.menders(deployed, node.timeline().routing())) {
            Build build = deployed.get(share.version());
            if (build == null) {
                throw Obstacle.refused(share.version() + " is retired");
            }
            new Restatement(node, stale.window(), share.version(), build, false, share.meters()).mend(stale);
            used.put(share.version(), build.id());
        }
        node.offer(stale.mended(used));
    }

    private void mend(StaleBackfills.Stale stale) {
        check();
        asARun(0, () -> {
            // An operator may have restated it since it was listed.
            if (cut().due().contains(stale)) {
                restateOrSplit(new Piece(whole, stale.buckets(), RowShare.ALL));
            }
        });
        if (leftOut != null) {
            throw Obstacle.refused(leftOut + " has too many members to restate on this node");
        }
    }

    /** @param sentS a log time from no later than the sending of the request */
    public static RestateReport run(
            RestateHost node, Window asked, String version, Build build, boolean dryRun, long sentS) {
        if (!dryRun) {
            requireOpen(node);
            new KeptBuilds(node).keep(version, build);
        }
        Function<Window, Restatement> of = span -> new Restatement(node, span, version, build, dryRun, null);
        List<Restaters.Span> earlier = node.cut().restaters();
        return of.apply(RestateBounds.widened(
                        asked,
                        build.id(),
                        earlier,
                        node.settings(),
                        span -> of.apply(span).objection() == null))
                .run(earlier, sentS);
    }

    private RestateReport run(List<Restaters.Span> earlier, long sentS) {
        try {
            check();
            RestateBounds.requireNoHarmfulCut(
                    whole,
                    settings,
                    cut -> mayCut(cut, earlier),
                    wider -> new Restatement(node, wider, version, build, true, null).objection());
            if (dryRun) {
                restateAll();
            } else {
                asARun(sentS, this::recordAll);
            }
        } catch (Obstacle e) {
            throw explained(e);
        }
        if (leftOut != null) {
            String why = leftOut + " differs, and has too many members to restate on this node.";
            throw hasOffered
                    ? Obstacle.unsure(
                            why + " The rest is restated. Exports wait until you use a larger heap, or --abandon")
                    : Obstacle.refused(why);
        }
        Map<String, Long> windows = new LinkedHashMap<>();
        settings.windowsS().forEach(sizeS -> windows.put(Durations.format(sizeS), recount.countKept(whole, sizeS)));
        return new RestateReport(
                version,
                build.id(),
                dryRun,
                windows,
                RestateBounds.cutBy(whole, settings).stream()
                        .map(Window::toString)
                        .toList(),
                count,
                listed);
    }

    private void asARun(long sentS, Runnable work) {
        run = node.newId();
        try {
            offer(RestateOrder.dated(RestateRuns.beginning(run, whole, version, build.id(), !marksSpan), sentS));
            work.run();
            cut(); // If the run has lasted until now, the ledger has taken all that it offered.
        } finally {
            end();
        }
    }

    private void end() {
        try {
            node.offer(RestateRuns.ending(run));
        } catch (Obstacle e) {
            // The next run of these windows ends it.
        }
    }

    private void offer(AdjustmentSlice slice) {
        node.offer(slice.ofRun(run));
    }

    private void recordAll() {
        List<BackfillCursor> before = cut().cursors();
        restateAll();
        takeOverBackfills(before);
        if (leftOut == null) {
            offer(RestatedSpans.finishing(whole.startS(), whole.endS()));
        }
    }

    private void restateAll() {
        List<BucketSet> shares = List.of(BucketSet.ALL);
        long stepS = Math.max(1, node.limits().smallestWindows() * settings.smallestS() / settings.largestS())
                * settings.largestS();
        for (long fromS = whole.startS(); fromS < whole.endS(); ) {
            long untilS = Math.min(whole.endS(), Window.containing(stepS, fromS).endS());
            Window span = new Window(untilS - fromS, fromS);
            shares = shares.stream()
                    .flatMap(buckets -> restateOrSplit(new Piece(span, buckets, RowShare.ALL)).stream())
                    .toList();
            fromS = untilS;
        }
    }

    /**
     * Has this version compute the span's later backfills. That comes last, so that a version which cannot compute the
     * span takes nothing over. What the owners have computed meanwhile takes another pass.
     */
    private void takeOverBackfills(List<BackfillCursor> before) {
        hasOffered = true;
        offer(Restaters.mark(whole.startS(), whole.endS(), version, build.id()));
        if (!cut().cursors().equals(before)) {
            restateAll();
        }
    }

    private Cut cut() {
        Cut cut = node.cut();
        String outdated = cut.objectionTo(Map.of(version, build.id()));
        if (outdated != null) {
            throw Obstacle.unsure(outdated);
        }
        if (run != 0 && cut.runs().stream().noneMatch(each -> each.id() == run)) {
            requireOpen(node);
            throw Obstacle.refused(
                    "another `restate` of these windows, with another build or --abandon, has taken over");
        }
        return cut;
    }

    /** The ledger enforces it. This only gives the cause. */
    private static void requireOpen(RestateHost node) {
        if (node.timeline().routing().closed()) {
            throw Obstacle.refused(
                    "the cluster is closed for a planned move, and its last backup would lack this; `reopen` it first");
        }
    }

    private Obstacle explained(Obstacle failure) {
        if (hasOffered) {
            return Obstacle.unsure(failure.getMessage()
                    + ". Some windows may be restated; run it again for the rest, which exports wait for");
        }
        return failure;
    }

    /** Mending waits for no held bucket: a replay leaves out its unrecorded events, and no replaced build can record them. */
    private void check() {
        node.prepare(cut().cursors().size(), whole.startS(), !marksSpan);
        recount.requireSealed(whole);
    }

    /** Null if the span can be restated. */
    private @Nullable String objection() {
        try {
            check();
            return null;
        } catch (Obstacle e) {
            return String.valueOf(e.getMessage());
        }
    }

    private boolean mayCut(Window window, List<Restaters.Span> earlier) {
        if (node.followsItsParts(window)) {
            return true;
        }
        return RestateBounds.isRecomputedBy(
                window, version, build.id(), earlier, new Recomputes(node.timeline(), settings));
    }

    /** Returns the sets of buckets that turned out to fit, which the next span begins with. */
    private List<BucketSet> restateOrSplit(Piece piece) {
        BucketSet buckets = piece.buckets();
        if (fits(piece)) {
            return List.of(buckets);
        }
        int half = buckets.size() / 2;
        if (half > 0) {
            return Stream.of(buckets.stream().limit(half), buckets.stream().skip(half))
                    .flatMap(some -> restateOrSplit(new Piece(piece.span(), BucketSet.of(some), RowShare.ALL)).stream())
                    .toList();
        }
        piece.rows().halves().forEach(rows -> restateRows(piece, rows));
        // A distinct meter's adjustment lists all its members, so those that differ are done whole.
        if (!cutMeters.isEmpty()) {
            restateRows(piece, RowShare.ofDistinct(cutMeters.keySet()));
            cutMeters.clear();
        }
        return List.of(buckets);
    }

    private void restateRows(Piece bucket, RowShare rows) {
        if (fits(new Piece(bucket.span(), bucket.buckets(), rows))) {
            return;
        }
        if (!rows.halves().isEmpty()) {
            rows.halves().forEach(half -> restateRows(bucket, half));
            return;
        }
        String from = " from " + Instant.ofEpochSecond(bucket.span().startS()) + " on";
        Set<Long> meter = rows.distinctMeters();
        if (meter == null) {
            throw Obstacle.refused("the rows" + from + " do not fit in memory; use a node with a larger heap");
        }
        leftOut = cutMeters.get(meter.iterator().next()) + from;
        if (!dryRun) {
            beginAPiece();
        }
    }

    /** Restates the piece if it does. */
    private boolean fits(Piece piece) {
        try {
            restate(piece);
            return true;
        } catch (RestateHost.TooLarge e) {
            return false;
        }
    }

    /** The ledger leaves out a difference that another adjustment has made wrong meanwhile, which takes another pass. */
    private void restate(Piece piece) {
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            Cut cut = cut();
            List<AdjustmentBlock> wanted = recount.differences(
                    piece,
                    cut,
                    member -> cutMeters.computeIfAbsent(
                            RowShare.meterOf(member),
                            first -> "the meter " + member.meter() + " of " + member.tenant()));
            List<AdjustmentBlock> taken = dryRun || wanted.isEmpty() ? wanted : record(piece, wanted, cut.newest());
            taken.forEach(this::note);
            if (taken.size() == wanted.size()) {
                return;
            }
        }
        throw Obstacle.unsure("other adjustments of these windows keep arriving");
    }

    /** Returns those that the ledger now has. */
    private List<AdjustmentBlock> record(Piece piece, List<AdjustmentBlock> wanted, long seenPosition) {
        beginAPiece();
        AdjustmentSlice.Basis basis = AdjustmentSlice.Basis.restating(seenPosition, Map.of(version, build.id()));
        for (int from = 0; from < wanted.size(); from += node.limits().blocks()) {
            List<AdjustmentBlock> some = wanted.subList(
                    from, Math.min(wanted.size(), from + node.limits().blocks()));
            AdjustmentSlice.cut(basis, node.newId(), some, Bytes.EMPTY, AdjustmentSlice.MAX_BYTES)
                    .forEach(this::offer);
        }
        Map<Window, List<AdjustmentBlock>> later = recount.adjustmentsOf(piece, seenPosition, Long.MAX_VALUE);
        return wanted.stream()
                .filter(block ->
                        later.getOrDefault(block.window(), List.of()).stream().anyMatch(block::isLike))
                .toList();
    }

    private void beginAPiece() {
        hasOffered = true;
        if (marksSpan) {
            offer(RestatedSpans.beginningAPiece(whole.startS(), whole.endS()));
        }
    }

    private void note(AdjustmentBlock block) {
        count += block.size();
        if (listed.size() < MAX_LISTED) {
            block.adjustments(-1, null, MAX_LISTED - listed.size(), Integer.MAX_VALUE).stream()
                    .map(RestateReport.Difference::of)
                    .forEach(listed::add);
        }
    }
}
