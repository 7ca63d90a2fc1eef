package dev.switchyard.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job that adds in every way, against plain decimals: from its tallies through the ledger's tables to a read's sorter. */
class ManyMetersTest {
    private record Total(
            long count, long withoutValue, @Nullable BigDecimal value) {}

    private final Map<List<Object>, Total> expected = new HashMap<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAdditionArrivesOnce(int seed) {
        Random random = new Random(seed);
        int keys = List.of(3, 40, 600).get(seed % 3);
        int mostAdditions = random.nextInt(4) == 0 ? 25 : 5;
        RandomEvents amounts = new RandomEvents(seed);
        Job job = (event, meters) -> {
            for (int left = random.nextInt(mostAdditions); left > 0; left--) {
                BigDecimal value = random.nextInt(8) == 0
                        ? null
                        : random.nextInt(20) == 0
                                ? BigDecimal.valueOf(random.nextLong(), random.nextInt(19))
                                : amounts.decimal();
                add(event.tenant(), event.meter(), random.nextInt(6), "m" + random.nextInt(keys), value, meters);
            }
        };
        JobRun run = new JobRun(job, random.nextBoolean() ? 60 : 2, 2);
        if (random.nextBoolean()) {
            run.spillTo(new Spill(() -> 200_000, new HeapFiles()::create));
        }
        int tenants = List.of(1, 30, 5_000).get(random.nextInt(3));
        for (int second = 0; second < 25; second++) {
            run.second(amounts.next(random.nextInt(800), tenants, 30).stream()
                    .map(ManyMetersTest::inThePast)
                    .toList());
        }
        assertThat(totals(run.rows())).isEqualTo(expected);

        RowSpace space = RowSpace.onHeap();
        space.limit(random.nextBoolean() ? 1 << 20 : 64 << 20);
        SpillTable table = space.table();
        RowSorter sorter = new RowSorter(new HeapFiles());
        for (Bytes block : regrouped(run, random)) {
            table.add(Share.all(block));
            space.maintain();
            sorter.add(0, block);
        }
        assertHolds(table.rows().pages(BucketSet.ALL).map(Page::rows).toList());
        assertHolds(sorter.pages().map(Page::rows).toList());
    }

    private static Sample inThePast(Sample event) {
        String tenant =
                "a-long-common-prefix".substring(0, Math.floorMod(event.tenant().hashCode(), 21)) + event.tenant();
        long timeNanos = event.timeNanos() - 30_000_000_000L;
        return new Sample(tenant, event.meter(), event.source(), event.id(), timeNanos, event.value(), event.rest());
    }

    private void add(String tenant, String own, int way, String name, @Nullable BigDecimal value, Meters meters) {
        Meter meter = switch (way) {
            case 0 -> Meter.sum(own);
            case 1, 2 -> Meter.sum(name);
            case 3 -> Meter.sum("by").by("name", name);
            case 4 -> Meter.max(name);
            default -> Meter.min(name);
        };
        switch (way) {
            case 0 -> meters.add(value);
            case 1 -> meters.add(name, value);
            default -> meters.add(meter, value);
        }
        expected.merge(
                List.of(tenant, meter.name(), meter.aggregate(), meter.dimensions()),
                total(meter.aggregate(), 1, value == null ? 1 : 0, value),
                (one, other) -> total(
                        meter.aggregate(),
                        one.count + other.count,
                        one.withoutValue + other.withoutValue,
                        merged(meter.aggregate(), one.value, other.value)));
    }

    private static @Nullable BigDecimal merged(Aggregate by, @Nullable BigDecimal one, @Nullable BigDecimal other) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        return by == Aggregate.SUM ? one.add(other) : by == Aggregate.MAX ? one.max(other) : one.min(other);
    }

    private static Total total(Aggregate by, long count, long withoutValue, @Nullable BigDecimal value) {
        BigDecimal none = by == Aggregate.SUM ? BigDecimal.ZERO : null;
        return new Total(count, withoutValue, value == null ? none : value.stripTrailingZeros());
    }

    /** As blocks on both sides of the size at which tables share them. */
    private static List<Bytes> regrouped(JobRun run, Random random) {
        List<Encoder> blocks = new ArrayList<>(List.of(new Encoder()));
        run.commits.stream().flatMap(commit -> commit.blocks().stream()).forEach(block -> {
            if (blocks.get(blocks.size() - 1).putRaw(block.rows()).size() > 20_000 && random.nextInt(300) == 0) {
                blocks.add(new Encoder());
            }
        });
        return blocks.stream().map(Encoder::bytes).toList();
    }

    private void assertHolds(List<Bytes> pages) {
        List<Row> rows = pages.stream()
                .flatMap(page -> Row.merged(List.of(page)).stream())
                .toList();
        assertThat(rows.size()).isEqualTo(expected.size());
        assertThat(totals(rows)).isEqualTo(expected);
    }

    private static Map<List<Object>, Total> totals(List<Row> rows) {
        Map<List<Object>, Total> totals = new HashMap<>();
        for (Row row : rows) {
            Aggregate by = row.aggregate() == null ? Aggregate.SUM : row.aggregate();
            totals.put(
                    List.of(row.tenant(), row.meter(), by, row.dimensions()),
                    total(by, row.count(), row.withoutValue(), row.value()));
        }
        return totals;
    }
}
