package dev.switchyard.simulator;

import static dev.switchyard.simulator.TestBook.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdjustmentBookTest {
    private static final Window HOUR = new Window(3600, 7200);
    private static final int WHOLE = AdjustmentSlice.MAX_BYTES;

    private final TestBook book = new TestBook(Settings.of(List.of(3600L), 900, 1, 1, 1));

    @Test
    void slicesOfTwoAttemptsNeverMixAndAnEntryIsTakenOnce() {
        List<AdjustmentSlice> lost = backfill(5, 1, row("a", Aggregate.SUM, 1), 9);
        List<AdjustmentSlice> again = backfill(5, 2, row("a", Aggregate.SUM, 2), 9);

        book.take(lost.subList(1, lost.size()));
        book.take(again.subList(0, 1));
        book.take(lost.subList(lost.size() - 1, lost.size()));
        assertThat(book.shown(0, null)).isEmpty();
        book.take(again);
        book.take(lost);
        book.take(again);

        assertThat(book.shown(0, null)).containsExactly("1 a backfill 2");
        assertThat(book.open().adjustments().cursor(0).serial()).isEqualTo(5);
    }

    @Test
    void aTenantsPagesLeaveOutItsNeighboursInTheBucketAndMayEndInsideABlock() {
        String neighbour = TestBook.neighbourOf("a");
        RowTable both = row("a", Aggregate.SUM, 1);
        both.addAll(row(neighbour, Aggregate.SUM, 2).encode());
        book.take(backfill(5, 1, both, WHOLE));
        book.take(backfill(6, 2, both, WHOLE));

        assertThat(book.shown(0, "a")).containsExactly("1 a backfill 1", "3 a backfill 1");
        assertThat(book.open().adjustments().page(0, "a", 10).next()).isEqualTo(4);
        assertThat(book.open().adjustments().page(0, null, 3).next()).isEqualTo(3);
        assertThat(book.shown(3, null)).containsExactly("4 " + neighbour + " backfill 2");
    }

    @Test
    void aRestoredLedgerNumbersAboveAllThatTheOldOneCanHaveGiven() {
        book.leastPosition = 1 << 20;
        book.take(backfill(5, 1, row("a", Aggregate.SUM, 1), WHOLE));

        assertThat(book.open().adjustments().newest()).isEqualTo((1 << 20) + 1);
    }

    @Test
    void aStepIsNotTakenIfAnotherHasUsedItsBucketsLeewaySinceItWasJudged() {
        book.take(usingLeeway(0, 1));
        book.take(usingLeeway(1, 1));
        assertThat(book.shown(0, null)).hasSize(1);

        book.take(usingLeeway(1, 2));

        assertThat(book.shown(0, null)).hasSize(2);
        assertThat(book.open().adjustments().leeway(HOUR, BucketSet.ALL))
                .flatMap(used -> Row.merged(List.of(used.rows())))
                .map(Row::count)
                .containsExactly(2L);
    }

    private static List<AdjustmentSlice> usingLeeway(int log, long steps) {
        Bytes rows = row("a", Aggregate.SUM, 1).encode();
        var list = new AdjustmentList(
                AdjustmentBlock.backfilled(HOUR, "v2", rows),
                List.of(new Leeway(HOUR, Partitioner.bucket("a"), steps, rows)));
        return AdjustmentSlice.cut(new AdjustmentSlice.Basis(log, 5, 5), steps, list, Bytes.EMPTY, 9);
    }

    private static List<AdjustmentSlice> backfill(long index, long attempt, RowTable rows, int sliceBytes) {
        List<AdjustmentBlock> blocks = AdjustmentBlock.backfilled(HOUR, "v1", rows.encode());
        return AdjustmentSlice.cut(
                new AdjustmentSlice.Basis(0, index, index), attempt, blocks, Bytes.EMPTY, sliceBytes);
    }
}
