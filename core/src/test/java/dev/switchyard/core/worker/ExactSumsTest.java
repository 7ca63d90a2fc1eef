package dev.switchyard.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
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
        Job job = new StockJob();
        job.configure(scale.compareTo(BigDecimal.ONE) == 0 ? Map.of() : Map.of("scale", scale.toString()));
        JobRun run = new JobRun(job, sizeS, graceS);
        for (int second = 1; second <= 20; second++) {
            List<Sample> sent = events.next(1000, second * second, 1);
            sent.forEach(event ->
                    expect(event.tenant() + event.meter(), event.valueOrZero().multiply(scale)));
            run.second(sent);
        }
        run.commits.forEach(commit -> commit.blocks().forEach(block -> table.addAll(block.rows())));
        assertThat(rowsOf(table)).isEqualTo(right);
    }

    @Test
    void lateWindowsOfFewSeriesAreExactBesideABusyOne() {
        JobRun run = new JobRun(new StockJob(), 2, 0);
        for (int second = 1; second <= 10; second++) {
            List<Sample> sent = new ArrayList<>(events.next(3000, 5000, 1));
            sent.addAll(events.next(3000, 5000, 40));
            sent.removeIf(event -> event.timeNanos() >= EventFormat.nanos(RandomEvents.NOW_S, 0));
            sent.forEach(event -> expect(event.tenant() + event.meter(), event.valueOrZero()));
            run.second(sent);
        }
        run.flush().commits.forEach(commit -> commit.blocks().forEach(block -> table.addAll(block.rows())));
        assertThat(rowsOf(table)).isEqualTo(right);
    }

    @Test
    void oneSeriesMayHaveMoreEventsThanItsCellCounts() {
        Job job = (event, meters) -> {
            for (int i = 0; i < 600_000; i++) {
                meters.add(i % 6 == 0 ? BigDecimal.ONE : null);
            }
        };
        assertThat(new JobRun(job).second(events.next(1, 1, 1)).rows())
                .map(row -> row.count() + " " + row.withoutValue() + " " + row.sum())
                .containsExactly("600000 500000 100000");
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
