package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Looks one run's identities up in volumes that have left memory, whatever their times. Any thread may run it, once. */
final class Sweep {
    /** Senders wait this long at most for a disk that has turned out slower than {@link SweepDepth} thought. */
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int TIMED_TOGETHER = 64;

    private final List<Volume> oldestFirst;
    private final int needed;
    private final Decoded identities = new Decoded();
    private int swept;
    private long lookups;
    private long nanos;

    /** @param needed so many of the newest are searched however long that takes */
    Sweep(List<Volume> oldestFirst, int needed, Fingerprints asked) {
        this.needed = needed;
        this.oldestFirst = oldestFirst;
        identities.extend(asked.size());
        for (int i = 0; i < identities.size; i++) {
            identities.highs[i] = asked.high(i);
            identities.lows[i] = (int) asked.low(i);
        }
    }

    /** Marks those that it finds, and passes over those that are marked. */
    void run(boolean[] found, OpenFiles files, LongSupplier nanoTime) {
        for (; swept < oldestFirst.size(); swept++) {
            Volume volume = oldestFirst.get(oldestFirst.size() - 1 - swept);
            for (int from = 0; from < identities.size; from += TIMED_TOGETHER) {
                if (nanos > LONGEST_NANOS && swept >= needed) {
                    return;
                }
                long startNanos = nanoTime.getAsLong();
                int count = lookUp(volume, from, Math.min(identities.size, from + TIMED_TOGETHER), found, files);
                nanos += Math.min(nanoTime.getAsLong() - startNanos, count * Finder.LONGEST_COUNTED_NANOS);
                lookups += count;
            }
        }
    }

    private int lookUp(Volume volume, int from, int until, boolean[] found, OpenFiles files) {
        int count = 0;
        for (int i = from; i < until; i++) {
            if (!found[i]) {
                found[i] = volume.contains(identities.highs[i], identities.lows[i], files);
                count++;
            }
        }
        return count;
    }

    boolean ranOutOfTime() {
        return nanos > LONGEST_NANOS && swept < oldestFirst.size();
    }

    /** How many of the newest volumes it got through. */
    int swept() {
        return swept;
    }

    long lookups() {
        return lookups;
    }

    long nanos() {
        return nanos;
    }
}
