package dev.switchyard.raft.host;

import java.util.concurrent.TimeUnit;

/**
 * The requests with entries that are out to one follower. A near one has one at a time, so that it gets larger ones when it is
 * busy. For a distant one, that would add up to a round trip to each commit. Its {@link Appender} guards it.
 */
final class Pipeline {
    static final int MOST_REQUESTS = 8;

    private static final long DISTANT_NS = TimeUnit.MILLISECONDS.toNanos(15);

    /** The first few are slow on any machine that has just started. */
    private static final int ROUND_TRIPS_TO_TELL = 20;

    private long quickestNs = Long.MAX_VALUE;
    private long roundTrips;
    private int open;

    /** The entry after those that are out; -1 unless more may follow them. */
    private long next = -1;

    void noteRoundTrip(long ns) {
        quickestNs = Math.min(quickestNs, ns);
        roundTrips++;
    }

    boolean isEmpty() {
        return open == 0;
    }

    /** The first entry of a request that may go out now, or -1. */
    long nextToSend(long firstUnacknowledged) {
        if (isEmpty()) {
            return firstUnacknowledged;
        }
        return open < MOST_REQUESTS && roundTrips >= ROUND_TRIPS_TO_TELL && quickestNs > DISTANT_NS ? next : -1;
    }

    void begin() {
        open++;
        next = -1;
    }

    void allowFrom(long index) {
        next = index;
    }

    /** After a failure, nothing follows until all that are out have ended. */
    void end(boolean succeeded) {
        open--;
        next = succeeded ? next : -1;
    }
}
