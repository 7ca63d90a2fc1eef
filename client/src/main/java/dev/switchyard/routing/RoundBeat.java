package dev.switchyard.routing;

/**
 * When a router's next round is. Busy routers all send on one beat of the wall clock, so a leader gets their events together
 * and writes one entry for them. A clock that is wrong costs an ack at most one period.
 *
 * <p>Waiting gains nothing if no more events can come meanwhile. That is so while none arrives before the last have their
 * answers: the senders are few, or wait for those answers. A round then leaves as soon as they are all back.
 */
final class RoundBeat {
    /** Each divides the longest, so that routers of different periods still meet. */
    private static final long[] PERIODS_MS = {10, 25, 50, 100};
    /** A leader with a long period of its own cuts at its multiples. This is for the way there, and its judging. */
    private static final long LEAD_MS = 10;

    private static final int RUNS_PER_MS = 10;
    private static final int CALM_ROUNDS = 8;

    private final int quickest;
    private long periodMs;
    private int arrivals;
    private int expected;
    private int calmRounds = CALM_ROUNDS;

    /** With few cores, the quickest beat would take too much of them. */
    RoundBeat(int cores) {
        quickest = cores < 4 ? 1 : 0;
        periodMs = PERIODS_MS[quickest];
    }

    /**
     * Notes a sender's events, and returns whether a round is due at once.
     *
     * @param wasIdle whether all earlier events have their answers
     */
    boolean arrived(boolean wasIdle) {
        if (arrivals++ == 0 && !wasIdle) {
            calmRounds = 0;
        }
        return calmRounds >= CALM_ROUNDS && arrivals == Math.max(1, expected);
    }

    /** A round takes what has arrived. */
    void departed() {
        if (arrivals > 0) {
            expected = arrivals;
            arrivals = 0;
            calmRounds = Math.min(CALM_ROUNDS, calmRounds + 1);
        }
    }

    /** The period grows with a round's cost, so that neither many nodes nor many logs make over 1,000 requests a second. */
    void called(int nodes, int runs) {
        periodMs = Math.max(PERIODS_MS[quickest], periodMs(nodes, runs));
    }

    static long periodMs(int nodes, int runs) {
        int choice = 0;
        while (choice + 1 < PERIODS_MS.length && PERIODS_MS[choice] < nodes + runs / RUNS_PER_MS) {
            choice++;
        }
        return PERIODS_MS[choice];
    }

    /** The first beat after this time. */
    long nextMs(long wallMs) {
        return nextMs(wallMs, periodMs);
    }

    static long nextMs(long wallMs, long periodMs) {
        return wallMs + periodMs - Math.floorMod(wallMs + LEAD_MS, periodMs);
    }
}
