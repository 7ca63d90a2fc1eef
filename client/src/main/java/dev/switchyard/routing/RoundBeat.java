package dev.switchyard.routing;

/**
 * When a router's next round is. Leaders cut their entries on a beat of the wall clock, so an event gains nothing by
 * arriving long before one. All routers therefore send just ahead of that beat, and their requests share a leader's wake-ups.
 * A clock that is wrong costs an ack at most one period.
 *
 * <p>A router begins a new beat whenever events come after it had none. Its senders may then be waiting for each answer
 * before they go on, so the first rounds follow one another quickly.
 */
final class RoundBeat {
    private static final long PERIOD_MS = 25;
    /** For the way to the leader, and its judging. */
    private static final long LEAD_MS = 10;

    // The period grows with the last round's cost, so that neither many nodes nor many logs can raise the rate of
    // requests much above 1,000 a second.
    private static final long MAX_PERIOD_MS = 100;
    private static final int RUNS_PER_MS = 10;

    /** A timer may fire a little early. */
    private static final long LEAST_WAIT_MS = 2;

    private long longestWaitMs = LEAST_WAIT_MS;

    long waitMs(long wallMs, int nodes, int runs) {
        long periodMs = PERIOD_MS;
        while (periodMs < MAX_PERIOD_MS && periodMs < nodes + runs / RUNS_PER_MS) {
            periodMs *= 2;
        }
        long untilBeatMs = LEAST_WAIT_MS + Math.floorMod(-LEAD_MS - wallMs - LEAST_WAIT_MS, periodMs);
        long waitMs = Math.min(untilBeatMs, longestWaitMs);
        longestWaitMs = Math.min(2 * MAX_PERIOD_MS, 2 * longestWaitMs);
        return waitMs;
    }
}
