package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.adjustment.BackfillStanding;
import dev.switchyard.core.adjustment.RestateOrder;
import dev.switchyard.core.adjustment.RestateRuns;
import dev.switchyard.core.adjustment.RestatedSpans;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.audit.Recount.Piece;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the sealed windows within a span again, and records how they differ from their adjusted totals. It works in
 * pieces, oldest first: some windows, and as many buckets, or rows of one bucket, as fit its memory. Each piece is right
 * by itself, so a run that fails half way is simply run again. It blocks its thread.
 */
final class Restatement {
    private static final int SMALLEST_WINDOWS_AT_ONCE = 64;
    private static final int MAX_PASSES = 5;
    private static final int MAX_LISTED = 1000;

    /** The ledger stores them on its own thread, and windows wait meanwhile. */
    private static final int BLOCKS_AT_ONCE = 2000;

    /** @param maxBytes what the rows of one piece may take */
    record Services(Settings settings, ClusterLink link, RemoteLedger ledger, Replays replays, long maxBytes) {
        static Services of(
                Settings settings, ClusterLink link, RemoteLedger ledger, GroupCaller caller, Executor pool) {
            long maxBytes = Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);
            return new Services(
                    settings,
                    link,
                    ledger,
                    new Replays(caller, pool),
                    Long.getLong("switchyard.restateBytes", maxBytes));
        }
    }

    private final Services node;
    private final Settings settings;
    private final RemoteAdjustments adjustments;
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
            Services node,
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
        settings = node.settings;
        adjustments = node.ledger.adjustments();
        recount = new Recount(node, marksSpan ? settings.windowsS() : List.of(whole.sizeS()), version, build, mended);
    }

    /** Computes only the backfills again, of that one window and those buckets. */
    static void mend(Services node, StaleBackfills.Stale stale) {
        Map<String, Build> deployed = node.link.builds();
        Map<String, String> used = new HashMap<>();
        for (StaleBackfills.Share share :
                stale.menders(deployed, node.link.timeline().routing())) {
            Build build = deployed.get(share.version());
            if (build == null) {
                throw new Problem(409, share.version() + " is retired");
            }
            new Restatement(node, stale.window(), share.version(), build, false, share.meters()).mend(stale);
            used.put(share.version(), build.id());
        }
        node.ledger.adjustments().offer(stale.mended(used)).join();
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
            throw new Problem(409, leftOut + " has too many members to restate on this node");
        }
    }

    /** @param sentS a log time from no later than the sending of the request */
    static RestateReport run(Services node, Window asked, String version, Build build, boolean dryRun, long sentS) {
        Function<Window, Restatement> of = span -> new Restatement(node, span, version, build, dryRun, null);
        List<Restaters.Span> earlier = node.ledger.adjustments().cut().join().restaters();
        return of.apply(RestateBounds.widened(
                        asked,
                        build.id(),
                        earlier,
                        node.settings,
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
        } catch (CompletionException | Problem e) {
            throw explained(Futures.cause(e));
        }
        if (leftOut != null) {
            throw new Problem(
                    hasOffered ? 503 : 409,
                    leftOut + " differs, and has too many members to restate on this node."
                            + (hasOffered
                                    ? " The rest is restated. Exports wait until you use a larger heap, or --abandon"
                                    : ""));
        }
        Map<String, Long> windows = new LinkedHashMap<>();
        settings.windowsS()
                .forEach(sizeS -> windows.put(
                        Durations.format(sizeS), Recount.within(whole, sizeS).count()));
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
        run = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        try {
            offer(RestateOrder.dated(RestateRuns.beginning(run, whole, version, build.id(), !marksSpan), sentS));
            work.run();
            cut(); // If the run has lasted until now, the ledger has taken all that it offered.
        } finally {
            adjustments
                    .offer(RestateRuns.ending(run))
                    .exceptionally(failure -> BackfillStanding.START)
                    .join();
        }
    }

    private void offer(AdjustmentSlice slice) {
        adjustments.offer(slice.ofRun(run)).join();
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
        long stepS = Math.max(1, SMALLEST_WINDOWS_AT_ONCE * settings.smallestS() / settings.largestS())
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

    private RemoteAdjustments.Cut cut() {
        RemoteAdjustments.Cut cut = adjustments.cut().join().requireCurrent(Map.of(version, build.id()));
        if (run != 0 && cut.runs().stream().noneMatch(each -> each.id() == run)) {
            throw new Problem(
                    409, "another `restate` of these windows, with another build or --abandon, has taken over");
        }
        return cut;
    }

    private Problem explained(Throwable failure) {
        if (hasOffered) {
            return new Problem(
                    503,
                    failure.getMessage()
                            + ". Some windows may be restated; run it again for the rest, which exports wait for");
        }
        return failure instanceof Problem problem ? problem : new Problem(503, String.valueOf(failure.getMessage()));
    }

    /** Mending waits for no held bucket: a replay leaves out its unrecorded events, and no replaced build can record them. */
    private void check() {
        RemoteAdjustments.Cut cut = cut();
        IntStream.range(0, cut.cursors().size())
                .mapToObj(partition -> node.replays.prepare(partition, whole.startS(), !marksSpan))
                .toList()
                .forEach(CompletableFuture::join);
        recount.requireSealed(whole);
    }

    /** Null if the span can be restated. */
    private @Nullable String objection() {
        try {
            check();
            return null;
        } catch (CompletionException | Problem e) {
            return String.valueOf(Futures.cause(e).getMessage());
        }
    }

    private boolean mayCut(Window window, List<Restaters.Span> earlier) {
        if (new PartlyRestored(node.ledger, settings).followsItsParts(window).join()) {
            return true;
        }
        return RestateBounds.isRecomputedBy(
                window, version, build.id(), earlier, new Recomputes(node.link.timeline(), settings));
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
            throw new Problem(409, "the rows" + from + " do not fit in memory; use a node with a larger heap");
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
        } catch (RowSink.TooLarge | CompletionException e) {
            if (!(Futures.cause(e) instanceof RowSink.TooLarge)) {
                throw e;
            }
            return false;
        }
    }

    /** The ledger leaves out a difference that another adjustment has made wrong meanwhile, which takes another pass. */
    private void restate(Piece piece) {
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            RemoteAdjustments.Cut cut = cut();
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
        throw new Problem(503, "other adjustments of these windows keep arriving");
    }

    /** Returns those that the ledger now has. */
    private List<AdjustmentBlock> record(Piece piece, List<AdjustmentBlock> wanted, long seenPosition) {
        beginAPiece();
        AdjustmentSlice.Basis basis = AdjustmentSlice.Basis.restating(seenPosition, Map.of(version, build.id()));
        for (int from = 0; from < wanted.size(); from += BLOCKS_AT_ONCE) {
            List<AdjustmentBlock> some = wanted.subList(from, Math.min(wanted.size(), from + BLOCKS_AT_ONCE));
            AdjustmentSlice.cut(
                            basis, ThreadLocalRandom.current().nextLong(), some, Bytes.EMPTY, AdjustmentSlice.MAX_BYTES)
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
