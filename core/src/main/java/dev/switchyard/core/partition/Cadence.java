package dev.switchyard.core.partition;

/**
 * When a leader may append an entry that is not full, since an entry costs far more than a byte.
 *
 * @param lingerMs the usual time between two such entries
 * @param phaseMs if not negative, they leave this long after each multiple of {@code lingerMs}, and ticks leave with
 *     them. Partitions that share a disk then take turns, and none waits behind the syncs of all the others.
 */
public record Cadence(long lingerMs, long phaseMs) {
    /** Without turns: a tick leaves at once. */
    public static Cadence of(long lingerMs) {
        return new Cadence(lingerMs, -1);
    }

    long batchDueMs(long lastAppendMs, long leastPauseMs) {
        return turnBy(lastAppendMs + Math.max(lingerMs, leastPauseMs));
    }

    long tickDueMs(long seenMs) {
        return phaseMs < 0 ? seenMs : turnBy(seenMs + lingerMs);
    }

    private long turnBy(long latestMs) {
        return phaseMs < 0 ? latestMs : latestMs - Math.floorMod(latestMs - phaseMs, lingerMs);
    }
}
