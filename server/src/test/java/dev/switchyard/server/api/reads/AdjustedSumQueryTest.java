package dev.switchyard.server.api.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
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
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.Tiling;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        AdjustedSumQuery query = query(span -> new AdjustmentSpan.Page(adjustments, 2, false));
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

        query.sortRest(sorter, Runnable::run).join();

        assertThat(query.runs()).extracting(WindowRun::count).containsExactly(2L, 1L, 2L);
        assertThat(Row.merged(query.render(List.of(), sorter).toList()))
                .extracting(row -> row.count() + " " + row.value())
                .containsExactly("6 " + expected);
    }

    /** Over 30 MB, which no one reply holds. The peak is backfilled, restated and backfilled again among them. */
    @Test
    void oneWindowsAdjustmentsMayBeAnyNumberOfPages() {
        Window window = SPAN.window(1);
        List<List<AdjustmentBlock>> pages = new ArrayList<>();
        pages.add(AdjustmentBlock.backfilled(window, "v1", peak(50)));
        IntStream.range(0, 32).forEach(page -> pages.add(AdjustmentBlock.backfilled(window, "v1", users(page))));
        pages.add(20, AdjustmentBlock.restated(window, "v2", table(peak(50)), table(peak(3))));
        pages.add(AdjustmentBlock.backfilled(window, "v2", peak(4)));
        int[] next = {0};
        AdjustedSumQuery query = query(span -> {
            next[0] = span.after() == null ? 0 : next[0];
            return new AdjustmentSpan.Page(pages.get(next[0]++), 99, next[0] < pages.size());
        });
        RowSorter sorter = new RowSorter(new HeapFiles());

        query.sort(1, peak(20), sorter);
        query.sortRest(sorter, Runnable::run).join();

        assertThat(query.isLarge()).isTrue();
        List<Bytes> reply = new ArrayList<>();
        query.render(List.of(), sorter).forEach(part -> reply.add(Bytes.of(part.copy())));
        assertThat(Row.merged(reply))
                .extracting(row -> row.meter() + " " + row.value())
                .containsExactly("peak 4", "users 32000");
    }

    private static AdjustedSumQuery query(Function<AdjustmentSpan, AdjustmentSpan.Page> ledger) {
        SpanAdjustments found = SpanAdjustments.survey(
                        ledger.andThen(CompletableFuture::completedFuture),
                        Tiling.of(List.of(SPAN)),
                        Selection.ALL,
                        Long.MAX_VALUE,
                        () -> Problem.badRequest("too many"))
                .join();
        return new AdjustedSumQuery(
                Tiling.of(List.of(SPAN)), Selection.ALL, Long.MAX_VALUE, false, found, found.newRows());
    }

    private static Bytes users(int page) {
        Encoder rows = new Encoder();
        for (int user = 0; user < 1_000; user++) {
            String member = page + "-" + user + "x".repeat(1_000);
            rows.putRaw(new RowKey("users", Aggregate.DISTINCT, new TreeMap<>(), member).seriesOf("acme"));
            new RowState().set(1, new Amount().set(0, 0)).write(rows);
        }
        return rows.bytes();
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
