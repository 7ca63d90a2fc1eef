package dev.switchyard.routing;

/**
 * The beat that a flow of events is worth, to a router or a leader. Large rounds take so long to send and judge that only a
 * quick beat acknowledges them in about 20 ms. Small ones have that time, and their entries are much of what they cost. See
 * {@code journal/two-beats.md}. Not thread-safe.
 */
public final class Tempo {
    public static final long QUICK_MS = 6;

    public static final long USUAL_MS = 10;

    /**
     * The quick beat is off by default. At a million events a second it takes the ack p99 from about 25 ms to 21, which still
     * misses 20, for a ninth more CPU. Set this to 6 where acks matter more than cores. See {@code journal/two-beats.md}.
     *
     * <p>A slower beat is off too, since every ack waits for it. Set this to 16 where cores matter more, and acks have 6 ms to
     * spare: three logs then write a third fewer entries. See {@code journal/one-loop-for-an-entry.md}.
     */
    public static final long LEAST_MS = Long.getLong("switchyard.leastLingerMs", USUAL_MS);

    private static final long QUICK_FROM_EVENTS_PER_MS = 150;
    private static final long QUICK_DOWN_TO_EVENTS_PER_MS = 100;
    private static final long COUNTED_MS = 1_000;

    private long countedSinceMs = Long.MIN_VALUE / 2;
    private long events;
    private boolean quick;

    public void count(int moreEvents, long nowMs) {
        if (nowMs - countedSinceMs >= COUNTED_MS) {
            long perMs = events / (nowMs - countedSinceMs);
            quick = perMs >= (quick ? QUICK_DOWN_TO_EVENTS_PER_MS : QUICK_FROM_EVENTS_PER_MS);
            countedSinceMs = nowMs;
            events = 0;
        }
        events += moreEvents;
    }

    public long periodMs() {
        return quick ? QUICK_MS : USUAL_MS;
    }
}
