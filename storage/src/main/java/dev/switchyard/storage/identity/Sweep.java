package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.function.LongSupplier;

/** Looks one run's identities up in volumes that have left memory, whatever their times. Any thread may run it, once. */
final class Sweep {
    private static final int TIMED_TOGETHER = 64;

    private final List<Volume> oldestFirst;
    private final Decoded identities = new Decoded();
    private long lookups;
    private long nanos;

    Sweep(List<Volume> oldestFirst, Fingerprints asked) {
        this.oldestFirst = oldestFirst;
        identities.extend(asked.size());
        for (int i = 0; i < identities.size; i++) {
            identities.highs[i] = asked.high(i);
            identities.lows[i] = (int) asked.low(i);
        }
    }

    /** Marks those that it finds, and passes over those that are marked. However slow, it never stops short of what was promised. */
    void run(boolean[] found, OpenFiles files, LongSupplier nanoTime) {
        for (int place = oldestFirst.size() - 1; place >= 0; place--) {
            Volume volume = oldestFirst.get(place);
            for (int from = 0; from < identities.size; from += TIMED_TOGETHER) {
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

    long lookups() {
        return lookups;
    }

    long nanos() {
        return nanos;
    }
}
