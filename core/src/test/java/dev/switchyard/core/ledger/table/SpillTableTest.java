package dev.switchyard.core.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Alignment;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table is checked against one plain {@link RowTable} that got the same rows. */
class SpillTableTest {
    private static final BucketSet EVEN =
            BucketSet.of(IntStream.range(0, Partitioner.BUCKETS).filter(bucket -> bucket % 2 == 0));
    private static final String HOT = "hot";
    private static final List<String> NEIGHBOURS = IntStream.range(0, 30_000)
            .mapToObj(i -> (i % 2 == 0 ? "a" : "z") + i)
            .filter(tenant -> Partitioner.bucket(tenant) == Partitioner.bucket(HOT))
            .toList();

    private final Queue<Runnable> background = new ArrayDeque<>();
    private HeapFiles files = new HeapFiles();
    private RowSpace space = new RowSpace(files, background::add);
    private SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20, 64 << 20})
    void rowsStayExactThroughSpillsMergesDropsAndRestarts(long limitBytes) {
        random = new SplittableRandom(limitBytes);
        space.limit(limitBytes);
        SpillTable table = space.table();
        RowTable expected = new RowTable();
        for (int step = 1; step <= 60; step++) {
            Share share = Share.all(rows(step % 3 == 0 ? 2_000 : 9_000)).only(step % 7 == 0 ? EVEN : BucketSet.ALL);
            SpillTable amendment = space.table();
            amendment.add(share);
            table.takeAll(amendment);
            expected.addAll(share.own());
            if (step == 45) {
                table.drop(EVEN);
                expected = tableOf(List.of(
                        Share.all(expected.encode()).only(EVEN.complement()).own()));
            }
            table = step == 50 ? restart(table) : table;
            space.maintain();
            while (!background.isEmpty() && random.nextBoolean()) {
                background.remove().run();
            }
        }
        SpillTable copy = space.copyOf(table.rows());
        assertHolds(table.rows(), expected);
        table.discard();
        assertHolds(copy.rows(), expected);

        copy.discard();
        background.forEach(Runnable::run);
        space.maintain();
        assertThat(files.count()).isZero();
        assertThat(space.memoryBytes()).isZero();
    }

    @Test
    void theHeapStaysWithinItsLimitWhileMergesLag() {
        space.limit(4 << 20);
        List<SpillTable> tables = List.of(space.table(), space.shadowTable(), space.table());
        for (int step = 0; step < 60; step++) {
            tables.get(step % 3).add(Share.all(rows(10_000)));
            space.maintain();
            assertThat(space.memoryBytes()).isLessThan(4 << 20);
        }
        assertThat(space.usage().spills()).isPositive();
        assertThat(space.usage().shadowBytes()).isPositive();
    }

    @Test
    void oneTenantsRowsAreWholeAfterEverySmallAdditionOrDrop() {
        SpillTable table = space.table();
        for (int step = 1; step <= 60; step++) {
            table.add(Share.all(rows(step * 20)));
            if (step == 20) {
                table.drop(EVEN);
            }
            for (String tenant : List.of(HOT, NEIGHBOURS.get(0), "tenant-" + step)) {
                assertThat(merged(table.rowsFor(Partitioner.bucket(tenant))
                                .of(tenant)
                                .toList()))
                        .isEqualTo(merged(table.rows().of(tenant).toList()));
            }
        }
        table.discard();
        assertThat(space.memoryBytes()).isZero();
    }

    @Test
    void aViewNeverChanges() {
        SpillTable table = space.table();
        Bytes first = rows(1_000);
        table.add(Share.all(first));
        RunSet view = table.rows();
        table.add(Share.all(rows(50_000)));
        table.drop(EVEN);
        assertHolds(view, tableOf(List.of(first)));
    }

    @Test
    void alignedBlocksKeepEachSeriesInOneCall() {
        List<Bytes> left = List.of(rows(40_000));
        List<Bytes> right = List.of(rows(40_000), rows(20));
        int[] series = {0};
        Alignment.forEach(
                new RunSet(List.of(), left).pages(BucketSet.ALL),
                new RunSet(List.of(), right).pages(BucketSet.ALL),
                (one, other) -> series[0] += tableOf(List.of(one, other)).size());
        assertThat(series[0])
                .isEqualTo(tableOf(List.of(left.get(0), right.get(0), right.get(1)))
                        .size());
    }

    @Test
    void aSorterAddsUpAndSortsEachGroupAndLeavesNoFile() {
        List<List<Bytes>> groups = List.of(new ArrayList<>(), new ArrayList<>());
        try (RowSorter sorter = new RowSorter(files)) {
            for (int step = 0; step < 12; step++) {
                Bytes block = rows(20_000);
                sorter.add(step % 2 * 9_000, block);
                groups.get(step % 2).add(block);
            }
            assertThat(files.count()).isGreaterThan(1);
            List<Page> pages = sorter.pages().toList();
            for (int group = 0; group < 2; group++) {
                int number = group * 9_000;
                List<Page> own =
                        pages.stream().filter(page -> page.bucket() == number).toList();
                assertThat(inGivenOrder(own.stream().map(Page::rows).toList())).isEqualTo(merged(groups.get(group)));
            }
        }
        assertThat(files.count()).isZero();
    }

    private SpillTable restart(SpillTable table) {
        background.forEach(Runnable::run);
        background.clear();
        space.abandonMerge(table);
        space.maintain();
        List<Bytes> frames = new ArrayList<>();
        space.write(frames::add);
        Encoder name = new Encoder();
        table.write(name);
        frames.add(name.bytes());
        long limitBytes = space.limitBytes();
        files = files.copy();
        space = new RowSpace(files, background::add);
        space.limit(limitBytes);
        Decoder in = new Decoder(space.read(frames.iterator()::next));
        return space.table().read(in);
    }

    private static void assertHolds(RunSet rows, RowTable expected) {
        List<Bytes> blocks = rows.pages(BucketSet.ALL).map(Page::rows).toList();
        assertThat(blocks).allMatch(block -> block.length() < 2 * Page.BYTES);
        assertThat(inGivenOrder(blocks).size()).isEqualTo(expected.size());
        assertThat(merged(blocks)).isEqualTo(merged(List.of(expected.encode())));
        long[] counts = new long[Partitioner.BUCKETS];
        expected.forEach(row -> counts[expected.bucket(row)] += expected.count(row));
        assertThat(rows.countsByBucket()).isEqualTo(counts);
        List<String> tenants = new ArrayList<>(NEIGHBOURS);
        tenants.addAll(List.of(HOT, "tenant-1", "tenant-2", "nobody"));
        for (String tenant : tenants) {
            assertThat(merged(rows.of(tenant).toList()))
                    .isEqualTo(merged(List.of(RowReader.rowsOf(tenant, expected.block(Partitioner.bucket(tenant))))));
        }
    }

    private static List<List<Object>> inGivenOrder(List<Bytes> blocks) {
        List<List<Object>> rows = new ArrayList<>();
        for (Bytes block : blocks) {
            for (RowReader row = new RowReader(block); row.next(); ) {
                rows.add(List.of(
                        row.tenant(),
                        row.meter(),
                        row.count(),
                        row.withoutValue(),
                        row.sum().toBigDecimal().stripTrailingZeros()));
            }
        }
        return rows;
    }

    private static List<List<Object>> merged(List<Bytes> blocks) {
        return Row.merged(blocks).stream()
                .map(row -> List.<Object>of(
                        row.tenant(),
                        row.meter(),
                        row.count(),
                        row.withoutValue(),
                        row.sum().stripTrailingZeros()))
                .toList();
    }

    private static RowTable tableOf(List<Bytes> blocks) {
        RowTable table = new RowTable();
        blocks.forEach(table::addAll);
        return table;
    }

    /** Many small tenants, one with very many meters, and a few that share its bucket. Some rows have no amount. */
    private Bytes rows(int count) {
        Encoder out = new Encoder();
        for (int i = 0; i < count; i++) {
            int kind = random.nextInt(10);
            String tenant = kind < 4
                    ? HOT
                    : kind < 5 ? NEIGHBOURS.get(random.nextInt(NEIGHBOURS.size())) : "tenant-" + random.nextInt(8_000);
            Encoder series =
                    new Encoder().putString(tenant).putString("meter-" + random.nextInt(kind < 4 ? 30_000 : 3));
            Amount amount = new Amount().set(random.nextInt(1000), random.nextInt(3));
            if (random.nextInt(9) == 0) {
                amount.setAbsent();
            }
            RowReader.write(out, series.array(), 0, series.size(), 1 + random.nextInt(3), amount);
        }
        return out.bytes();
    }
}
