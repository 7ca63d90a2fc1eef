package dev.switchyard.server.api.reads;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.Tiling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The adjustments of one read, as of one position. They may be too many to hold, so a first pass only notes the rows that
 * they replace, and a second one adds them. A few are kept from the first.
 */
final class SpanAdjustments {
    private static final int MOST_KEPT_BYTES = 2 << 20;
    private static final int MOST_REPLACED_BYTES = 24 << 20;

    private final Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger;
    private final Tiling tiling;
    private final Selection rows;

    private final Map<Window, RowTable> replaced = new TreeMap<>();
    private final List<AdjustmentBlock> kept = new ArrayList<>();
    private long throughPosition;
    private long bytes;
    private long replacedBytes;

    private SpanAdjustments(
            Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger,
            Tiling tiling,
            Selection rows,
            long throughPosition) {
        this.throughPosition = throughPosition;
        this.ledger = ledger;
        this.tiling = tiling;
        this.rows = rows;
    }

    /**
     * @param ledger gives a span's first page
     * @param throughPosition {@link Long#MAX_VALUE} for all that there are at the first page
     */
    static CompletableFuture<SpanAdjustments> survey(
            Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger,
            Tiling tiling,
            Selection rows,
            long throughPosition,
            Supplier<Problem> tooManyReplaced) {
        SpanAdjustments found = new SpanAdjustments(ledger, tiling, rows, throughPosition);
        return throughPosition == 0
                ? CompletableFuture.completedFuture(found)
                : found.fetch(block -> found.note(counted(block), tooManyReplaced), Runnable::run)
                        .thenApply(done -> found);
    }

    /** Shows the visitor each block once, with its levels' changes, which a survey only counts. */
    static CompletableFuture<Void> visit(
            Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger,
            Tiling tiling,
            Selection rows,
            long throughPosition,
            Consumer<AdjustmentBlock> visitor,
            Executor threads) {
        return throughPosition == 0
                ? CompletableFuture.completedFuture(null)
                : new SpanAdjustments(ledger, tiling, rows, throughPosition).fetch(visitor, threads);
    }

    private static AdjustmentBlock counted(AdjustmentBlock block) {
        return block.narrowedTo(LevelTotals.counted(block.rows()));
    }

    private void note(AdjustmentBlock block, Supplier<Problem> tooManyReplaced) {
        for (RowReader row = new RowReader(block.rows()); row.next(); ) {
            if (row.state().replaces()) {
                RowTable ofWindow = replaced.computeIfAbsent(block.window(), first -> new RowTable());
                replacedBytes +=
                        ofWindow.hasSeriesOf(row) ? 0 : row.seriesBytes().length();
                ofWindow.add(row);
            }
        }
        if (replacedBytes > MOST_REPLACED_BYTES) {
            throw tooManyReplaced.get();
        }
        bytes += block.bytes();
        if (areMany()) {
            kept.clear();
        } else {
            kept.add(block);
        }
    }

    boolean areMany() {
        return bytes > MOST_KEPT_BYTES;
    }

    /** Those in which some row is replaced, in order. */
    Set<Window> replacedWindows() {
        return replaced.keySet();
    }

    /** For one try at a reply. */
    AdjustedRows newRows() {
        return new AdjustedRows(replaced);
    }

    /** Call it once the windows' own blocks have passed. It gives all that their sum still lacks. */
    CompletableFuture<Void> pour(AdjustedRows windows, Consumer<Bytes> blocks, Executor threads) {
        Consumer<AdjustmentBlock> add = block ->
                blocks.accept(windows.pass(block.window(), counted(block).rows()));
        CompletableFuture<Void> added =
                areMany() ? fetch(add, threads) : CompletableFuture.runAsync(() -> kept.forEach(add), Runnable::run);
        return added.thenRun(() -> windows.release(blocks));
    }

    private CompletableFuture<Void> fetch(Consumer<AdjustmentBlock> visitor, Executor threads) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (WindowRun run : tiling.adjusted()) {
            done = done.thenCompose(before -> fetch(AdjustmentSpan.of(run, rows, throughPosition), visitor, threads));
        }
        return done;
    }

    private CompletableFuture<Void> fetch(AdjustmentSpan span, Consumer<AdjustmentBlock> visitor, Executor threads) {
        return ledger.apply(span)
                .thenComposeAsync(
                        page -> {
                            throughPosition = page.throughPosition();
                            page.blocks().stream().filter(tiling::counts).forEach(visitor);
                            AdjustmentSpan rest = span.after(page);
                            return rest == null
                                    ? CompletableFuture.completedFuture(null)
                                    : fetch(rest, visitor, threads);
                        },
                        threads);
    }
}
