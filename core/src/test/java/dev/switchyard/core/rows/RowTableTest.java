package dev.switchyard.core.rows;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows of every aggregate, against streams of {@link BigDecimal}s. */
class RowTableTest {
    private static final List<String> TEXTS = List.of("", "\0", "a", "ab", "é", "😀");

    private record Series(String tenant, String meter, Aggregate aggregate, Map<String, String> dimensions) {}

    private record Addition(Series series, @Nullable BigDecimal value, long timeNanos) {
        void writeTo(Encoder out) {
            boolean distinct = series.aggregate == Aggregate.DISTINCT;
            boolean level = series.aggregate == Aggregate.LEVEL;
            String member = value == null
                    ? null
                    : distinct ? memberOf(value) : level ? LevelChange.member(timeNanos, 0, "key") : null;
            RowKey key = new RowKey(series.meter, series.aggregate, new TreeMap<>(series.dimensions), member);
            Amount amount = value == null ? new Amount() : new Amount().set(distinct ? BigDecimal.ZERO : value);
            new RowState()
                    .set(1, amount)
                    .at(series.aggregate == Aggregate.LATEST && value != null ? timeNanos : 0)
                    .declared(!level)
                    .write(out.putRaw(key.seriesOf(series.tenant)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 500, 20_000})
    void everyAggregateIsExactHoweverItsAdditionsAreGroupedAndOrdered(int count) {
        Random random = new Random(count);
        List<Addition> additions = additions(count, random);
        List<Row> right = expected(additions);
        Collections.shuffle(additions, random);
        List<Bytes> parts = new ArrayList<>();
        for (int from = 0, until; from < count; from = until) {
            until = Math.min(count, from + 1 + random.nextInt(1 + count / 4));
            RowTable part = table(additions.subList(from, until));
            IntStream.range(0, Partitioner.BUCKETS).mapToObj(part::block).forEach(parts::add);
        }
        assertThat(canonical(Row.merged(parts))).containsExactlyInAnyOrderElementsOf(right);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 500, 20_000})
    void aDifferenceTurnsOneTableIntoAnotherAndThenNoneIsLeft(int count) {
        Random random = new Random(count);
        RowTable table = table(additions(count, random));
        List<Addition> wanted = additions(count, random);
        table.addAll(RowDifference.between(table, table(wanted)));
        assertThat(canonical(Row.merged(List.of(table.encode()))))
                .containsExactlyInAnyOrderElementsOf(expected(wanted));
        assertThat(RowDifference.between(table, table(wanted)).length()).isZero();
    }

    @Test
    void rowsSortByMeterBeforeDimensionsAndAsTheyCompare() {
        SortedRows sorted =
                new SortedRows(List.of(table(additions(5000, new Random(1))).encode()));
        for (int i = 1; i < sorted.size(); i++) {
            RowReader before = sorted.moveTo(i - 1, sorted.reader());
            RowReader row = sorted.moveTo(i, sorted.reader());
            assertThat(RowReader.compare(before, row)).isNegative();
            assertThat(before.tenant() + " " + before.meter()).isLessThanOrEqualTo(row.tenant() + " " + row.meter());
        }
    }

    @Test
    void aPlainSumHasTheBytesThatEveryReleaseHasStored() {
        byte[] stored = HexFormat.of().parseHex("0174" + "016d" + "03" + "011e");
        RowTable table = new RowTable();
        table.addAll(Bytes.of(stored));
        assertThat(table.encode().copy()).isEqualTo(stored);
        assertThat(Row.merged(List.of(Bytes.of(stored))))
                .containsExactly(new Row("t", "m", null, Map.of(), 3, 0, new BigDecimal("1.5")));
    }

    private static List<Addition> additions(int count, Random random) {
        List<Addition> additions = new ArrayList<>();
        while (additions.size() < count) {
            Map<String, String> dimensions = new TreeMap<>();
            for (int left = random.nextInt(3); left > 0; left--) {
                dimensions.put("d" + random.nextInt(2), TEXTS.get(random.nextInt(TEXTS.size())));
            }
            Aggregate aggregate = RowKey.CODES.get(random.nextInt(RowKey.CODES.size()));
            Series series =
                    new Series("t" + random.nextInt(2), "m" + TEXTS.get(random.nextInt(3)), aggregate, dimensions);
            additions.add(new Addition(series, value(random), random.nextInt(-2, 3)));
        }
        return additions;
    }

    private static @Nullable BigDecimal value(Random random) {
        return switch (random.nextInt(5)) {
            case 0 -> null;
            case 1 -> BigDecimal.valueOf(random.nextLong(), random.nextInt(-5, 25));
            case 2 -> BigDecimal.valueOf(random.nextLong() / 10);
            default -> BigDecimal.valueOf(random.nextInt(-10, 11), random.nextInt(2));
        };
    }

    private static String memberOf(BigDecimal value) {
        return value.signum() == 0 ? "" : value.toString();
    }

    private static RowTable table(List<Addition> additions) {
        Encoder block = new Encoder();
        additions.forEach(addition -> addition.writeTo(block));
        RowTable table = new RowTable();
        table.addAll(block.bytes());
        return table;
    }

    private static List<Row> expected(List<Addition> additions) {
        List<Row> rows = new ArrayList<>();
        additions.stream().collect(groupingBy(Addition::series)).forEach((series, own) -> {
            List<Addition> valued =
                    own.stream().filter(each -> each.value != null).toList();
            rows.add(new Row(
                    series.tenant,
                    series.meter,
                    series.aggregate,
                    series.dimensions,
                    own.size(),
                    own.size() - valued.size(),
                    result(series.aggregate, valued)));
        });
        return canonical(rows);
    }

    private static @Nullable BigDecimal result(Aggregate aggregate, List<Addition> valued) {
        long lastNanos = valued.stream()
                .map(Addition::timeNanos)
                .max(comparing(time -> time))
                .orElse(0L);
        Stream<BigDecimal> values = valued.stream()
                .filter(each -> aggregate != Aggregate.LATEST || each.timeNanos == lastNanos)
                .map(each -> Objects.requireNonNull(each.value));
        return switch (aggregate) {
            case SUM -> values.reduce(BigDecimal.ZERO, BigDecimal::add);
            case MAX, LATEST -> values.max(naturalOrder()).orElse(null);
            case LEVEL -> null;
            case MIN -> values.min(naturalOrder()).orElse(null);
            case DISTINCT ->
                BigDecimal.valueOf(values.map(RowTableTest::memberOf).distinct().count());
        };
    }

    private static List<Row> canonical(List<Row> rows) {
        return rows.stream().map(RowTableTest::canonical).toList();
    }

    private static Row canonical(Row row) {
        BigDecimal value = row.value();
        return new Row(
                row.tenant(),
                row.meter(),
                row.aggregate(),
                row.dimensions(),
                row.count(),
                row.withoutValue(),
                value == null ? null : value.stripTrailingZeros());
    }
}
