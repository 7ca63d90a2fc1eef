package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentSpan;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.adjustment.RestatedSpans;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.Futures;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the sealed windows within a span again, and records how they differ from their adjusted totals. It works in
 * pieces, oldest first: some windows, and as many buckets as fit its memory. Each piece is right by itself, so a run that
 * fails half way is simply run again. It blocks its thread.
 */
final class Restatement {
    private static final int SMALLEST_WINDOWS_AT_ONCE = 64;
    private static final int MAX_PASSES = 5;
    private static final int MAX_LISTED = 1000;
    private static final int LEAST_ADJUSTMENT_BYTES = 24 << 20;

    /** The ledger stores them on its own thread, and windows wait meanwhile. */
    private static final int BLOCKS_AT_ONCE = 2000;

    /** @param maxBytes what the rows of one piece may take */
    record Services(Settings settings, ClusterLink link, RemoteLedger ledger, Replays replays, long maxBytes) {}

    /** The windows within {@code span}, which is itself none. */
    private record Piece(Window span, BucketSet buckets) {}

    private final Services node;
    private final Settings settings;
    private final RemoteAdjustments adjustments;
    private final Window whole;
    private final String version;
    private final Build build;
    private final boolean dryRun;

    private final List<RestateReport.Difference> listed = new ArrayList<>();
    private long count;
    private boolean hasOffered;

    Restatement(Services node, long fromS, long untilS, String version, Build build, boolean dryRun) {
        this.node = node;
        this.version = version;
        this.build = build;
        this.dryRun = dryRun;
        settings = node.settings;
        adjustments = node.ledger.adjustments();
        whole = new Window(untilS - fromS, fromS);
    }

    RestateReport run() {
        try {
            check();
            List<BackfillCursor> before = adjustments.cut().join().cursors();
            restateAll();
            if (!dryRun) {
                takeOverBackfills(before);
                adjustments
                        .offer(RestatedSpans.finishing(whole.startS(), whole.endS()))
                        .join();
            }
        } catch (CompletionException | Problem e) {
            throw explained(Futures.cause(e));
        }
        Map<String, Long> windows = new LinkedHashMap<>();
        settings.windowsS()
                .forEach(sizeS -> windows.put(
                        Durations.format(sizeS), within(whole, sizeS).count()));
        return new RestateReport(version, build.id(), dryRun, windows, count, listed);
    }

    private void restateAll() {
        List<BucketSet> shares = List.of(BucketSet.ALL);
        long stepS = Math.max(1, SMALLEST_WINDOWS_AT_ONCE * settings.smallestS() / settings.largestS())
                * settings.largestS();
        for (long fromS = whole.startS(); fromS < whole.endS(); ) {
            long untilS = Math.min(whole.endS(), Window.containing(stepS, fromS).endS());
            Window span = new Window(untilS - fromS, fromS);
            shares = shares.stream()
                    .flatMap(buckets -> restateOrSplit(new Piece(span, buckets)).stream())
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
        adjustments
                .offer(Restaters.mark(whole.startS(), whole.endS(), version, build.id()))
                .join();
        if (!adjustments.cut().join().cursors().equals(before)) {
            restateAll();
        }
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

    private void check() {
        IntStream.range(0, adjustments.cut().join().cursors().size())
                .mapToObj(partition -> node.replays.prepare(partition, whole.startS()))
                .toList()
                .forEach(CompletableFuture::join);
        for (long sizeS : settings.windowsS()) {
            sealedRows(within(whole, sizeS).toList(), Selection.NONE);
        }
    }

    /** By each window's place in the list. Throws {@link RowSink.TooLarge} if they pass the limit of a piece. */
    private Map<Integer, List<Bytes>> sealedRows(List<Window> windows, Selection rows) {
        Map<Integer, List<Bytes>> found = new HashMap<>();
        RowSink sink = new RowSink() {
            @Override
            public void add(int window, Bytes block) {
                found.computeIfAbsent(window, added -> new ArrayList<>()).add(block);
            }

            @Override
            public long limitBytes() {
                return node.maxBytes;
            }
        };
        if (!windows.isEmpty()) {
            node.ledger
                    .read(windows.get(0), windows.size(), rows, sink)
                    .join()
                    .forEach(read -> requireSealed(read.rows()));
        }
        return found;
    }

    private static void requireSealed(WindowRows read) {
        WindowHeader header = read.header();
        if (header == null || !header.sealed()) {
            throw new Problem(409, read.window() + (read.expired() ? " has expired" : " is not sealed yet"));
        }
        if (read.origin() != Origin.OWN) {
            throw new Problem(
                    409, read.window() + " is from before this cluster was restored, so its events are not all here");
        }
    }

    private static Stream<Window> within(Window span, long sizeS) {
        return Stream.iterate(
                Window.containing(sizeS, span.startS() + sizeS - 1),
                window -> window.endS() <= span.endS(),
                window -> new Window(sizeS, window.endS()));
    }

    /** Returns the sets of buckets that turned out to fit, which the next span begins with. */
    private List<BucketSet> restateOrSplit(Piece piece) {
        try {
            restate(piece);
            return List.of(piece.buckets);
        } catch (RowSink.TooLarge | CompletionException e) {
            if (!(Futures.cause(e) instanceof RowSink.TooLarge)) {
                throw e;
            }
            int half = piece.buckets.size() / 2;
            if (half == 0) {
                throw new Problem(
                        409,
                        "the rows of bucket " + piece.buckets.stream().sum() + " from "
                                + Instant.ofEpochSecond(piece.span.startS())
                                + " on do not fit in memory; use a node with a larger heap");
            }
            return Stream.of(
                            piece.buckets.stream().limit(half),
                            piece.buckets.stream().skip(half))
                    .flatMap(buckets -> restateOrSplit(new Piece(piece.span, BucketSet.of(buckets))).stream())
                    .toList();
        }
    }

    /** The ledger leaves out a difference that another adjustment has made wrong meanwhile, which takes another pass. */
    private void restate(Piece piece) {
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            RemoteAdjustments.Cut cut = adjustments.cut().join();
            List<AdjustmentBlock> wanted = differences(piece, cut);
            List<AdjustmentBlock> taken = dryRun || wanted.isEmpty() ? wanted : record(piece, wanted, cut.newest());
            taken.forEach(this::note);
            if (taken.size() == wanted.size()) {
                return;
            }
        }
        throw new Problem(503, "other adjustments of these windows keep arriving");
    }

    private List<AdjustmentBlock> differences(Piece piece, RemoteAdjustments.Cut cut) {
        Map<Window, List<AdjustmentBlock>> earlier = adjustmentsOf(piece, 0, cut.newest());
        WindowTables again = computeAgain(piece, cut);
        List<AdjustmentBlock> found = new ArrayList<>();
        long bytes = 0;
        for (long sizeS : settings.windowsS()) {
            List<Window> windows = within(piece.span, sizeS).toList();
            Map<Integer, List<Bytes>> sealed = sealedRows(windows, new Selection(null, piece.buckets));
            for (int i = 0; i < windows.size(); i++) {
                Window window = windows.get(i);
                RowTable adjusted = new RowTable();
                sealed.getOrDefault(i, List.of()).forEach(adjusted::addAll);
                earlier.getOrDefault(window, List.of()).forEach(block -> adjusted.addAll(block.rows()));
                for (AdjustmentBlock block : AdjustmentBlock.restated(window, version, adjusted, again.of(window))) {
                    found.add(block);
                    bytes += block.bytes();
                }
                if (bytes > node.maxBytes) {
                    throw new RowSink.TooLarge();
                }
            }
        }
        return found;
    }

    /** With just the backfilled events that the cut's adjustments hold, so that both sides count the same events. */
    private WindowTables computeAgain(Piece piece, RemoteAdjustments.Cut cut) {
        List<Replay> replays = IntStream.range(0, cut.cursors().size())
                .mapToObj(partition -> new Replay(
                        partition,
                        version,
                        build,
                        new Task.Scope(piece.span, piece.buckets, cut.cursors().get(partition)),
                        settings.sealsAtS(piece.span),
                        settings.smallestS(),
                        node.maxBytes))
                .toList();
        WindowTables again = new WindowTables(settings.smallestS());
        if (!node.replays.run(replays, again).join()) {
            throw new RowSink.TooLarge();
        }
        return again;
    }

    private Map<Window, List<AdjustmentBlock>> adjustmentsOf(Piece piece, long afterPosition, long throughPosition) {
        List<AdjustmentBlock> found = new ArrayList<>();
        for (long sizeS : settings.windowsS()) {
            AdjustmentSpan left = new AdjustmentSpan(
                    new Window(sizeS, piece.span.startS()),
                    piece.span.endS(),
                    new Selection(null, piece.buckets),
                    afterPosition,
                    throughPosition,
                    null);
            for (long bytes = 0; left != null; ) {
                AdjustmentSpan.Page page = adjustments.firstPage(left).join();
                found.addAll(page.blocks());
                bytes +=
                        page.blocks().stream().mapToLong(AdjustmentBlock::bytes).sum();
                if (bytes > Math.max(LEAST_ADJUSTMENT_BYTES, node.maxBytes)) {
                    throw new RowSink.TooLarge();
                }
                left = left.after(page);
            }
        }
        return found.stream().collect(Collectors.groupingBy(AdjustmentBlock::window));
    }

    /** Returns those that the ledger now has. */
    private List<AdjustmentBlock> record(Piece piece, List<AdjustmentBlock> wanted, long seenPosition) {
        hasOffered = true;
        adjustments
                .offer(RestatedSpans.beginningAPiece(whole.startS(), whole.endS()))
                .join();
        AdjustmentSlice.Basis basis = AdjustmentSlice.Basis.restating(seenPosition, Map.of(version, build.id()));
        for (int from = 0; from < wanted.size(); from += BLOCKS_AT_ONCE) {
            List<AdjustmentBlock> some = wanted.subList(from, Math.min(wanted.size(), from + BLOCKS_AT_ONCE));
            AdjustmentSlice.cut(
                            basis, ThreadLocalRandom.current().nextLong(), some, Bytes.EMPTY, AdjustmentSlice.MAX_BYTES)
                    .forEach(slice -> adjustments.offer(slice).join());
        }
        Map<Window, List<AdjustmentBlock>> later = adjustmentsOf(piece, seenPosition, Long.MAX_VALUE);
        return wanted.stream()
                .filter(block ->
                        later.getOrDefault(block.window(), List.of()).stream().anyMatch(block::isLike))
                .toList();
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
