package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the buckets for a step. A higher step keeps a lower one's, and a lower step only gives some back. */
final class BucketPicker {
    private static final int BUCKETS = Partitioner.BUCKETS;
    /** Odd, so its multiples visit every bucket once; near 4096 / φ, so neighbours, which share partitions, move apart. */
    private static final int STRIDE = 2531;

    private static final int RESOLUTION = 4096;

    private BucketPicker() {}

    /**
     * Picks the candidate's buckets.
     *
     * @param held its buckets at {@code heldPercent}
     * @param traffic recent events by bucket
     */
    static BucketSet pick(Command.RampSet step, BucketSet held, double heldPercent, long[] traffic) {
        if (step.percent() == 0 || step.percent() == 100) {
            return step.percent() == 0 ? BucketSet.NONE : BucketSet.ALL;
        }
        boolean rising = step.percent() >= heldPercent;
        BucketSet first = bucketsOf(step.first());
        BucketSet last = bucketsOf(step.last());
        BucketSet kept = rising ? held.union(first) : BucketSet.of(held.stream().filter(first::contains));
        List<Integer> free = IntStream.range(0, BUCKETS)
                .map(i -> i * STRIDE % BUCKETS)
                .filter(bucket -> !kept.contains(bucket) && !last.contains(bucket) && (rising || held.contains(bucket)))
                .boxed()
                .toList();
        long[] weights = step.by() == Command.By.TRAFFIC ? traffic : new long[BUCKETS];
        // Buckets with no recent events move in proportion too, since their tenants may wake.
        long[] idle = Arrays.stream(weights).map(weight -> weight == 0 ? 1 : 0).toArray();
        BucketSet picked = kept.union(fill(step, kept, free, weights)).union(fill(step, kept, free, idle));
        Comparator<Integer> lighter = Comparator.comparingLong(bucket -> weights[bucket]);
        if (picked.isEmpty()) {
            return setOf(free.stream().min(lighter).stream().toList());
        }
        if (picked.equals(BucketSet.ALL)) {
            return setOf(free.stream().min(lighter).stream().toList()).complement();
        }
        return picked;
    }

    static long weight(BucketSet buckets, long[] weights) {
        return buckets.stream().mapToLong(bucket -> weights[bucket]).sum();
    }

    /** The free buckets that bring the kept ones nearest to the step's share of the weights. */
    private static BucketSet fill(Command.RampSet step, BucketSet kept, List<Integer> free, long[] weights) {
        long goal = Math.round(Arrays.stream(weights).sum() * step.percent() / 100) - weight(kept, weights);
        List<Integer> usable =
                free.stream().filter(bucket -> weights[bucket] > 0).toList();
        BucketSet inOrder = firstFit(BucketSet.NONE, usable, weights, goal);
        long miss = goal - weight(inOrder, weights);
        if (miss <= Math.max(0, goal / 200)) {
            return inOrder;
        }
        BucketSet searched = firstFit(subsetSum(usable, weights, goal), usable, weights, goal);
        return Math.abs(goal - weight(searched, weights)) < miss ? searched : inOrder;
    }

    private static BucketSet firstFit(BucketSet start, List<Integer> free, long[] weights, long goal) {
        long left = goal - weight(start, weights);
        List<Integer> added = new ArrayList<>();
        for (int bucket : free) {
            if (weights[bucket] <= left && !start.contains(bucket)) {
                added.add(bucket);
                left -= weights[bucket];
            }
        }
        return start.union(setOf(added));
    }

    /** With a few large tenants, taking buckets in order can miss by far. This tries every sum, in rounded units. */
    private static BucketSet subsetSum(List<Integer> free, long[] weights, long goal) {
        double unit = Math.max(1, (double) goal / RESOLUTION);
        int target = (int) Math.round(goal / unit);
        int[] units = Arrays.stream(weights)
                .mapToInt(weight -> (int) Math.min(2L * target + 1, Math.round(weight / unit)))
                .toArray();
        int[] lastAdded = new int[2 * target + 1];
        Arrays.fill(lastAdded, 1, lastAdded.length, -1);
        int best = 0;
        for (int bucket : free) {
            for (int sum = lastAdded.length - 1; sum >= units[bucket] && units[bucket] > 0; sum--) {
                if (lastAdded[sum] < 0 && lastAdded[sum - units[bucket]] >= 0) {
                    lastAdded[sum] = bucket;
                    best = Math.abs(sum - target) < Math.abs(best - target) ? sum : best;
                }
            }
        }
        return BucketSet.of(IntStream.iterate(best, sum -> sum > 0, sum -> sum - units[lastAdded[sum]])
                .map(sum -> lastAdded[sum]));
    }

    private static BucketSet bucketsOf(List<String> tenants) {
        return BucketSet.of(tenants.stream().mapToInt(Partitioner::bucket));
    }

    private static BucketSet setOf(List<Integer> buckets) {
        return BucketSet.of(buckets.stream().mapToInt(Integer::intValue));
    }
}
