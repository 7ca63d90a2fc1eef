package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BucketPickerTest {
    private final long[] traffic = new long[Partitioner.BUCKETS];

    private BucketSet pick(double percent, BucketSet held, double heldPercent) {
        return BucketPicker.pick(Command.RampSet.of("v2", percent, Command.By.TRAFFIC), held, heldPercent, traffic);
    }

    private double share(BucketSet buckets) {
        return 100.0
                * BucketPicker.weight(buckets, traffic)
                / Arrays.stream(traffic).sum();
    }

    @Test
    void eachStepIsItsShareOfEventsEvenWithAHugeTenantAndKeepsTheStepBefore() {
        for (int seed = 0; seed < 20; seed++) {
            Arrays.fill(traffic, 0);
            for (int rank = 1; rank <= 40_000; rank++) {
                traffic[Partitioner.bucket(seed + "-" + rank)] += 1_000_000 / rank;
            }
            traffic[Partitioner.bucket("huge" + seed)] += Arrays.stream(traffic).sum() * 3 / 7;
            BucketSet held = BucketSet.NONE;
            for (double percent : new double[] {1, 5, 25, 50}) {
                BucketSet next = pick(percent, held, 0);
                assertThat(share(next)).isBetween(percent * 0.99, percent * 1.01);
                assertThat(next.union(held)).isEqualTo(next);
                held = next;
            }
            BucketSet lower = pick(5, held, 50);
            assertThat(share(lower)).isBetween(4.9, 5.1);
            assertThat(lower.union(held)).isEqualTo(held);
        }
    }

    @Test
    void aFewLargeTenantsGiveTheNearestSumThatWholeBucketsAllow() {
        Random random = new Random(7);
        for (int round = 0; round < 100; round++) {
            Arrays.fill(traffic, 0);
            int[] busy = random.ints(0, Partitioner.BUCKETS).distinct().limit(8).toArray();
            Arrays.stream(busy).forEach(bucket -> traffic[bucket] = random.nextLong(1, 100_000));
            double percent = 1 + random.nextInt(98);
            double best = IntStream.range(0, 256)
                    .mapToObj(mask -> BucketSet.of(IntStream.range(0, 8)
                            .filter(i -> (mask >> i & 1) == 1)
                            .map(i -> busy[i])))
                    .mapToDouble(subset -> Math.abs(share(subset) - percent))
                    .min()
                    .orElseThrow();
            assertThat(Math.abs(share(pick(percent, BucketSet.NONE, 0)) - percent))
                    .isLessThanOrEqualTo(best + percent / 200);
        }
    }

    @Test
    void withNoTrafficItIsAShareOfBucketsAndNeverNoneOrAll() {
        assertThat(pick(1, BucketSet.NONE, 0).size()).isEqualTo(41);
        assertThat(pick(0.001, BucketSet.NONE, 0).size()).isEqualTo(1);
        assertThat(pick(99.999, BucketSet.NONE, 0).size()).isEqualTo(4095);
    }

    @Test
    void namedTenantsGoFirstOrLastThroughLaterSteps() {
        Rig rig = new Rig().deployed("v2");
        rig.done(new Command.RampSet("v2", 0.01, Command.By.BUCKETS, List.of("canary"), List.of("whale")));
        assertThat(rig.buckets("v2").stream()).containsExactly(Partitioner.bucket("canary"));
        rig.done(Command.RampSet.of("v2", 99.99, Command.By.BUCKETS));
        assertThat(rig.buckets("v1").stream()).containsExactly(Partitioner.bucket("whale"));
    }
}
