package dev.switchyard.server.api.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdjustedSumQueryTest {
    private static final WindowRun SPAN = new WindowRun(60, 0, 300);
    private static final long[] PEAKS = {3, 5, 9, 4, 2};

    @ParameterizedTest
    @CsvSource({"1, 0, 5", "7, 0, 7", "1, 6, 6"})
    void aRestatedPeakReplacesOnlyItsOwnWindowsWhileOthersAreAddedUp(long restated, long backfilled, long expected) {
        List<AdjustmentBlock> adjustments =
                new ArrayList<>(AdjustmentBlock.backfilled(SPAN.window(4), "v1", peak(backfilled)));
        adjustments.addAll(AdjustmentBlock.restated(SPAN.window(2), "v1", table(peak(9)), table(peak(restated))));
        AdjustedSumQuery query = AdjustedSumQuery.of(SPAN, Selection.ALL, Long.MAX_VALUE, adjustments);
        RowSorter sorter = new RowSorter(new HeapFiles());

        int first = 0;
        for (WindowRun run : query.runs()) {
            RowTable sum = new RowTable();
            for (int window = first; window < first + run.count(); window++) {
                sum.addAll(peak(PEAKS[window]));
            }
            first += (int) run.count();
            query.sort(first - 1, sum.encode(), sorter);
        }

        assertThat(query.runs()).extracting(WindowRun::count).containsExactly(2L, 1L, 2L);
        assertThat(Row.merged(query.render(List.of(), sorter).toList()))
                .extracting(row -> row.count() + " " + row.value())
                .containsExactly("6 " + expected);
    }

    private static Bytes peak(long value) {
        Encoder row = new Encoder().putRaw(new RowKey("peak", Aggregate.MAX, new TreeMap<>(), null).seriesOf("acme"));
        new RowState().set(1, new Amount().set(value, 0)).write(row);
        return row.bytes();
    }

    private static RowTable table(Bytes block) {
        RowTable table = new RowTable();
        table.addAll(block);
        return table;
    }
}
