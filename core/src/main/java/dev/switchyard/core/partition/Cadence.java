package dev.switchyard.core.partition;

/**
 * When a leader may append an entry that is not full, since an entry costs as much as thousands of events.
 *
 * @param periodMs the time between two such entries under steady load
 * @param phaseMs they leave this long after each multiple of the period. Logs on one beat share wake-ups, packets and the
 *     file system's commits, and a request that spans them waits for one beat and not for the latest of several.
 */
public record Cadence(long periodMs, long phaseMs) {
    /** A little over the routers' usual period. */
    public static final long ROUND_MS = 12;

    /** From this period on, routers keep a beat of their own, which leads the leaders'. */
    private static final long OWN_BEAT_MS = 25;

    public static Cadence of(long periodMs) {
        return new Cadence(periodMs, 0);
    }

    /** Whether there may be an entry for each round. The phase is then that of the routers. */
    boolean followsRounds() {
        return periodMs > 0 && periodMs < OWN_BEAT_MS;
    }

    /** The first beat that is at least half a period later. */
    long beatAfter(long lastMs) {
        long earliestMs = lastMs + periodMs / 2;
        return periodMs == 0 ? lastMs : earliestMs + Math.floorMod(phaseMs - earliestMs, periodMs);
    }
}
