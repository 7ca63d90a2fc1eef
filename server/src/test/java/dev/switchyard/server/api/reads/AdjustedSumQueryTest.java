package dev.switchyard.server.api.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.storage.DiskRowFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdjustedSumQueryTest {
    private static final WindowRun SPAN = new WindowRun(60, 0, 300);
    private static final int PAGE_ROWS = 1_000;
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
        Function<AdjustmentSpan, AdjustmentSpan.Page> ledger = span -> {
            next[0] = span.after() == null ? 0 : next[0];
            return new AdjustmentSpan.Page(pages.get(next[0]++), 99, next[0] < pages.size());
        };
        assertNeedsLargeTurn(unprepared(ledger));
        AdjustedSumQuery query = query(ledger);
        RowSorter sorter = new RowSorter(new HeapFiles());

        query.sort(1, peak(20), sorter);
        query.sortRest(sorter, Runnable::run).join();

        List<Bytes> reply = new ArrayList<>();
        query.render(List.of(), sorter).forEach(part -> reply.add(Bytes.of(part.copy())));
        assertThat(Row.merged(reply))
                .extracting(row -> row.meter() + " " + row.value())
                .containsExactly("peak 4", "users 32000");
    }

    /** Over 24 MiB of names in each window. Each peak is backfilled, restated and backfilled again in the first. */
    @ParameterizedTest
    @CsvSource({"MAX, 1", "MIN, -1"})
    void anyNumberOfRestatedRowsMergeInOrderWithinTheirOwnWindows(Aggregate aggregate, int sign, @TempDir Path folder)
            throws IOException {
        Peaks peaks = new Peaks(aggregate, sign);
        int count = 26_000;
        Random random = new Random(1);
        long[][] values = Stream.generate(() -> random.longs(count, 1, 1_000).toArray())
                .limit(3)
                .toArray(long[][]::new);
        List<Function<Integer, List<AdjustmentBlock>>> steps = List.of(
                from -> AdjustmentBlock.backfilled(SPAN.window(1), "v1", peaks.page(from, row -> 7_000)),
                from -> AdjustmentBlock.restated(
                        SPAN.window(1),
                        "v2",
                        table(peaks.page(from, row -> 7_000)),
                        table(peaks.page(from, row -> values[0][row]))),
                from -> AdjustmentBlock.backfilled(SPAN.window(1), "v2", peaks.page(from, row -> values[1][row])),
                from -> AdjustmentBlock.restated(
                        SPAN.window(2),
                        "v2",
                        table(peaks.page(from, row -> 5_000)),
                        table(peaks.page(from, row -> values[2][row]))));
        int pages = count / PAGE_ROWS;
        int[] next = {0};
        AdjustedSumQuery query = unprepared(span -> {
            int page = span.after() == null ? 0 : next[0];
            next[0] = page + 1;
            return new AdjustmentSpan.Page(
                    steps.get(page / pages).apply(page % pages * PAGE_ROWS), 99, next[0] < pages * steps.size());
        });
        RowSorter sorter = new RowSorter(new HeapFiles());

        try (DiskRowFiles files = new DiskRowFiles(folder, null, () -> 0);
                RowSorter scratch = new RowSorter(files)) {
            query.prepare(new RowReads.Turn(true, scratch)).join();
            for (int from = 0; from < count; from += PAGE_ROWS) {
                query.sort(2, peaks.page(from, row -> 5_000), sorter);
                query.sort(1, peaks.page(from, row -> 5_000), sorter);
            }
            query.sortRest(sorter, Runnable::run).join();
            assertThat(scratch.fileBytes()).as("what was held back on disk").isGreaterThan(100_000_000);
        }

        List<String> found = new ArrayList<>();
        query.render(List.of(), sorter)
                .forEach(part -> Row.merged(List.of(part))
                        .forEach(row ->
                                found.add(row.count() + " " + sign * row.value().longValueExact())));
        assertThat(found)
                .isEqualTo(IntStream.range(0, count)
                        .mapToObj(row -> "4 " + Math.max(values[0][row], Math.max(values[1][row], values[2][row])))
                        .toList());
    }

    @Test
    void aSmallTurnGivesUpOnAdjustmentsThatItCannotKeep() {
        int[] pages = {0};
        AdjustedSumQuery query = unprepared(span -> new AdjustmentSpan.Page(
                AdjustmentBlock.backfilled(SPAN.window(1), "v1", users(pages[0]++)), 99, pages[0] < 10));

        assertNeedsLargeTurn(query);
        assertThat(pages[0]).isEqualTo(3);
    }

    private static void assertNeedsLargeTurn(AdjustedSumQuery query) {
        assertThatThrownBy(() -> query.prepare(new RowReads.Turn(false, new RowSorter(new HeapFiles())))
                        .join())
                .hasCauseInstanceOf(RowSink.TooLarge.class);
    }

    private static AdjustedSumQuery query(Function<AdjustmentSpan, AdjustmentSpan.Page> ledger) {
        AdjustedSumQuery query = unprepared(ledger);
        query.prepare(new RowReads.Turn(true, new RowSorter(new HeapFiles()))).join();
        return query;
    }

    private static AdjustedSumQuery unprepared(Function<AdjustmentSpan, AdjustmentSpan.Page> ledger) {
        Tiling tiling = Tiling.of(List.of(SPAN));
        SpanAdjustments adjustments = new SpanAdjustments(
                ledger.andThen(CompletableFuture::completedFuture), tiling, Selection.ALL, Long.MAX_VALUE);
        return new AdjustedSumQuery(tiling, Selection.ALL, Long.MAX_VALUE, false, adjustments);
    }

    private record Peaks(Aggregate aggregate, int sign) {
        Bytes page(int from, IntToLongFunction value) {
            Encoder rows = new Encoder();
            for (int row = from; row < from + PAGE_ROWS; row++) {
                String meter = (100_000 + row) + "x".repeat(1_000);
                rows.putRaw(new RowKey(meter, aggregate, new TreeMap<>(), null).seriesOf("acme"));
                new RowState()
                        .set(1, new Amount().set(sign * value.applyAsLong(row), 0))
                        .write(rows);
            }
            return rows.bytes();
        }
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
