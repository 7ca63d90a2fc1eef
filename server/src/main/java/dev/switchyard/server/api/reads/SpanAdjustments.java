package dev.switchyard.server.api.reads;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.Tiling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The adjustments of one try at a read, as of one position. They may be too many to hold, so a first pass only notes where
 * they replace rows, and a second one adds them. A few are kept from the first.
 */
final class SpanAdjustments {
    private static final int MOST_KEPT_BYTES = 2 << 20;

    private final Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger;
    private final Tiling tiling;
    private final Selection rows;

    private final List<AdjustmentBlock> kept = new ArrayList<>();
    private long throughPosition;
    private long bytes;
    private @Nullable AdjustedRows adjusted;

    /**
     * @param ledger gives a span's first page
     * @param throughPosition {@link Long#MAX_VALUE} for all that there are at the first page
     */
    SpanAdjustments(
            Function<AdjustmentSpan, CompletableFuture<AdjustmentSpan.Page>> ledger,
            Tiling tiling,
            Selection rows,
            long throughPosition) {
        this.throughPosition = throughPosition;
        this.ledger = ledger;
        this.tiling = tiling;
        this.rows = rows;
    }

    /** Comes first. In a small turn, it fails with {@link RowSink.TooLarge} if they are too many to keep. */
    CompletableFuture<Void> survey(RowReads.Turn turn) {
        adjusted = new AdjustedRows(turn.scratch());
        return throughPosition == 0
                ? CompletableFuture.completedFuture(null)
                : fetch(block -> note(counted(block), turn), Runnable::run);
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

    private void note(AdjustmentBlock block, RowReads.Turn turn) {
        for (RowReader row = new RowReader(block.rows()); row.next(); ) {
            if (row.state().replaces()) {
                adjusted().noteReplaced(block.window());
            }
        }
        bytes += block.bytes();
        if (!areMany()) {
            kept.add(block);
        } else if (turn.large()) {
            kept.clear();
        } else {
            throw new RowSink.TooLarge();
        }
    }

    private boolean areMany() {
        return bytes > MOST_KEPT_BYTES;
    }

    private AdjustedRows adjusted() {
        return Objects.requireNonNull(adjusted, "the survey comes first");
    }

    /** Those in which some row is replaced, in order. */
    Set<Window> replacedWindows() {
        return adjusted().replacedWindows();
    }

    /** Takes one of a window's own blocks, and returns the rows that need not wait for {@link #pour}. */
    Bytes pass(Window window, Bytes block) {
        return adjusted().pass(window, block);
    }

    /** Call it once the windows' own blocks have passed. It gives all that their sum still lacks. */
    CompletableFuture<Void> pour(Consumer<Bytes> blocks, Executor threads) {
        Consumer<AdjustmentBlock> add =
                block -> blocks.accept(pass(block.window(), counted(block).rows()));
        CompletableFuture<Void> added =
                areMany() ? fetch(add, threads) : CompletableFuture.runAsync(() -> kept.forEach(add), Runnable::run);
        return added.thenRun(() -> {
            kept.clear(); // The reply may wait long for its reader.
            adjusted().release(blocks);
        });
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
