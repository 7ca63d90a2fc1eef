package dev.switchyard.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LazyTableTest {
    private static final Bytes ROWS = rows();
    private static final BucketSet EVEN =
            BucketSet.of(IntStream.range(0, Partitioner.BUCKETS).filter(bucket -> bucket % 2 == 0));

    @Test
    void countsAreTheSameHoweverMuchOfTheBacklogIsAdded() {
        LazyTable table = filled();
        long[] before = table.countsByBucket();
        assertThat(before[Partitioner.bucket("tenant-1")]).isPositive();
        while (table.step()) {
            assertThat(table.countsByBucket()).isEqualTo(before);
        }
        assertThat(table.backlogBytes()).isZero();
    }

    @Test
    void threadsThatRaceForASealedBacklogAllGetEveryRowOnce() {
        RowTable expected = filled().get();
        IntFunction<Bytes> blocks = filled().blocks();
        List<Bytes> found = IntStream.range(0, Partitioner.BUCKETS)
                .parallel()
                .mapToObj(blocks)
                .toList();
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            assertThat(found.get(bucket).copy())
                    .isEqualTo(expected.block(bucket).copy());
        }
    }

    private static LazyTable filled() {
        LazyTable table = new LazyTable();
        table.add(Share.all(ROWS));
        table.add(new Share(ROWS, EVEN));
        table.add(Share.all(ROWS));
        return table;
    }

    private static Bytes rows() {
        Encoder out = new Encoder();
        for (int tenant = 0; tenant < 20_000; tenant++) {
            Encoder series = new Encoder().putString("tenant-" + tenant).putString("meter");
            RowReader.write(out, series.array(), 0, series.size(), 1 + tenant % 7, new Amount().set(tenant, 0));
        }
        return out.bytes();
    }
}
