package dev.switchyard.core.worker;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker's cells and the ledger's tables, against {@link BigDecimal}. */
class ExactSumsTest {
    private record Row(long count, BigDecimal sum) {
        Row {
            sum = sum.stripTrailingZeros();
        }

        Row plus(Row other) {
            return new Row(count + other.count, sum.add(other.sum));
        }
    }

    private final RandomEvents events = new RandomEvents(1);
    private final Map<String, Row> right = new HashMap<>();
    private final RowTable table = new RowTable();

    /** With a grace longer than a window, a window is still open when it is neither of the two newest. */
    @ParameterizedTest
    @CsvSource({"60, 2, 1", "60, 2, 0.001", "2, 0, 1", "2, 9, 1", "2, 9, 1e20"})
    void commitsAddUpToTheEventsWhileNamesGrowAndAreRenumbered(long sizeS, long graceS, BigDecimal scale) {
        Settings settings = new Settings(List.of(sizeS), 900, 0, graceS, 1, 1, 20);
        Job job = new StockJob();
        job.configure(scale.compareTo(BigDecimal.ONE) == 0 ? Map.of() : Map.of("scale", scale.toString()));
        Task task = new Task(Lane.owner("v1"), 0, 0, 0, null);
        Computation computation = new Computation(
                settings,
                task,
                Checkpoint.START,
                job,
                "b",
                300,
                commit -> commit.blocks().forEach(block -> table.addAll(block.rows())));
        computation.apply(0, new PartitionEntry.Barrier(0).encode());
        BlockWriter writer = new BlockWriter(RandomEvents.KEY);
        for (int second = 0; second <= 20; second++) {
            List<Sample> sent = second == 0 ? List.of() : events.next(1000, second * second, 1);
            sent.forEach(event ->
                    expect(event.tenant() + event.meter(), event.valueOrZero().multiply(scale)));
            EventBlock block = RandomEvents.block(writer, sent, second % 8 == 7, new Fingerprints());
            Advance tick = second == 0
                    ? new Advance(0, 0, List.of(Epoch.first("v1")), new long[] {NOW_S})
                    : new Advance(NOW_S + second - 1, 1, List.of(), new long[] {NOW_S + second});
            computation.apply(
                    1 + second,
                    new PartitionEntry.Batch(0, second, 0, 0, tick, List.of(), block, Backfill.NONE).encode());
        }
        assertThat(rowsOf(table)).isEqualTo(right);
    }

    @Test
    void aTableStaysExactPastALongAndThroughItsOwnEncoding() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            String tenant = "t" + random.nextInt(1 + i / 50);
            Amount amount = random.nextInt(4) == 0
                    ? new Amount().set(random.nextBoolean() ? Long.MAX_VALUE : Long.MIN_VALUE, random.nextInt(3))
                    : new Amount().set(events.decimal());
            Encoder series = new Encoder().putString(tenant).putString("m");
            table.add(series.array(), 0, series.size(), 1, amount);
            expect(tenant + "m", amount.toBigDecimal());
        }
        RowTable copy = new RowTable();
        copy.addAll(table.encode());
        assertThat(rowsOf(table)).isEqualTo(right);
        assertThat(rowsOf(copy)).isEqualTo(right);
    }

    private void expect(String series, BigDecimal value) {
        right.merge(series, new Row(1, value), Row::plus);
    }

    private static Map<String, Row> rowsOf(RowTable table) {
        Map<String, Row> rows = new HashMap<>();
        for (RowReader row = new RowReader(table.encode()); row.next(); ) {
            assertThat(rows.put(
                            row.tenant() + row.meter(),
                            new Row(row.count(), row.sum().toBigDecimal())))
                    .isNull();
        }
        return rows;
    }
}
