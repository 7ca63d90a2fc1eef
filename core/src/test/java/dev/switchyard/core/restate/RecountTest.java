package dev.switchyard.core.restate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecountTest {
    private static final Window WINDOW = new Window(10, 20);

    @Test
    void restatingKeepsWhatABackupBroughtAndNoLaterAdjustment() {
        List<AdjustmentBlock> blocks = List.of(backfill(1, 7), backfill(2, 1000));
        RowTable again = table(Aggregate.SUM, 1, 1);

        assertThat(Recount.wanted(List.of(), blocks, 1, again).encode().copy())
                .isEqualTo(table(Aggregate.SUM, 2, 8).encode().copy());
        assertThat(again.encode().copy())
                .as("which larger windows are made from")
                .isEqualTo(table(Aggregate.SUM, 1, 1).encode().copy());
    }

    @Test
    void aPeakThatTheOldClusterRestatedDoesNotReplaceTheNewClustersHigherOne() {
        RowTable sealed = table(Aggregate.MAX, 1, 90);
        AdjustmentBlock lowered = at(1, AdjustmentBlock.restated(WINDOW, "v1", sealed, table(Aggregate.MAX, 1, 3)));

        assertThat(Recount.wanted(List.of(sealed.encode()), List.of(lowered), 1, table(Aggregate.MAX, 1, 5))
                        .encode()
                        .copy())
                .isEqualTo(table(Aggregate.MAX, 2, 5).encode().copy());
    }

    @ParameterizedTest
    @CsvSource({"MAX, 5000, true, 7", "MIN, 1, true, 5", "MAX, 5000, false, 5000", "SUM, 5000, true, 5007"})
    void aMendReplacesJustThePeaksThatTheOldClusterRestatedInSmallerWindows(
            Aggregate aggregate, long inherited, boolean restated, long expected) {
        Window part = new Window(2, 20);
        RowTable old = table(aggregate, 1, inherited);
        List<AdjustmentBlock> ofParts = restated
                ? AdjustmentBlock.restated(part, "v1", old, table(aggregate, 1, 5))
                : AdjustmentBlock.backfilled(part, "v1", old.encode());
        AdjustmentBlock own = backfill(2, aggregate, 7000);

        List<AdjustmentBlock> blocks =
                Recount.withPeaksOfParts(List.of(backfill(1, aggregate, inherited), own), 1, ofParts);

        assertThat(blocks).endsWith(own);
        assertThat(Recount.wanted(List.of(), blocks, 1, table(aggregate, 1, 7))
                        .sum(0)
                        .longValueExact())
                .isEqualTo(expected);
    }

    @Test
    void aMendKeepsABackupsRightPeakThoughAnotherPartWasRestated() {
        List<AdjustmentBlock> ofParts = new ArrayList<>(AdjustmentBlock.backfilled(
                new Window(2, 22), "v1", table(Aggregate.MAX, 1, 100).encode()));
        RowTable wrong = table(Aggregate.MAX, 1, 6);
        ofParts.addAll(AdjustmentBlock.backfilled(new Window(2, 20), "v1", wrong.encode()));
        ofParts.addAll(AdjustmentBlock.restated(new Window(2, 20), "v1", wrong, table(Aggregate.MAX, 1, 3)));
        List<AdjustmentBlock> inherited = List.of(backfill(1, Aggregate.MAX, 6), backfill(2, Aggregate.MAX, 100));

        List<AdjustmentBlock> blocks = Recount.withPeaksOfParts(inherited, 2, ofParts);
        RowTable mended = Recount.wanted(List.of(), blocks, 2, table(Aggregate.MAX, 1, 7));

        assertThat(mended.sum(0).longValueExact()).isEqualTo(100);
        assertThat(mended.count(0)).as("the parts add no count").isEqualTo(1);
    }

    private static AdjustmentBlock backfill(long position, long sum) {
        return backfill(position, Aggregate.SUM, sum);
    }

    private static AdjustmentBlock backfill(long position, Aggregate aggregate, long amount) {
        return at(
                position,
                AdjustmentBlock.backfilled(
                        WINDOW, "v1", table(aggregate, 1, amount).encode()));
    }

    private static AdjustmentBlock at(long position, List<AdjustmentBlock> blocks) {
        AdjustmentBlock one = blocks.get(0);
        return new AdjustmentBlock(
                position, one.size(), 0, WINDOW, one.bucket(), one.restated(), "v1", one.rows(), one.members(), null);
    }

    private static RowTable table(Aggregate aggregate, long count, long amount) {
        Encoder row = new Encoder().putRaw(new RowKey("m", aggregate, new TreeMap<>(), null).seriesOf("acme"));
        new RowState().set(count, new Amount().set(amount, 0)).write(row);
        RowTable table = new RowTable();
        table.addAll(row.bytes());
        return table;
    }
}
