package dev.switchyard.routing;

/**
 * When a router's next round is. Busy routers all send on one beat of the wall clock, so a leader gets their events together
 * and writes one entry for them. A clock that is wrong costs an ack at most one period.
 *
 * <p>Waiting gains nothing if no more events can come meanwhile. That is so while none arrives before the last have their
 * answers: the senders are few, or wait for those answers. A round then leaves as soon as they are all back.
 */
final class RoundBeat {
    /** For few cores or many nodes. It may double twice, so routers of different periods still meet. */
    private static final long SLOW_MS = 25;

    private static final long SLOWEST_MS = 100;
    /** A leader with a long period of its own cuts at its multiples. This is for the way there, and its judging. */
    private static final long LEAD_MS = 10;

    private static final int RUNS_PER_MS = 10;
    private static final int CALM_ROUNDS = 8;

    private final Tempo tempo = new Tempo();
    private final long leastMs;
    private long affordableMs;
    private int arrivals;
    private int expected;
    private int calmRounds = CALM_ROUNDS;

    /** With few cores, a quick beat would take too much of them. */
    RoundBeat(int cores, long leastLingerMs) {
        if (cores < 4 || leastLingerMs >= SLOW_MS) {
            leastMs = SLOW_MS;
        } else if (cores < 6 || leastLingerMs > Tempo.QUICK_MS) {
            leastMs = Math.max(Tempo.USUAL_MS, leastLingerMs);
        } else {
            leastMs = Tempo.QUICK_MS;
        }
    }

    /**
     * Notes a sender's events, and returns whether a round is due at once.
     *
     * @param wasIdle whether all earlier events have their answers
     */
    boolean arrived(int events, boolean wasIdle, long nowMs) {
        tempo.count(events, nowMs);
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
        affordableMs = periodMs(nodes, runs);
    }

    static long periodMs(int nodes, int runs) {
        int calls = nodes + runs / RUNS_PER_MS;
        if (calls <= Tempo.USUAL_MS) {
            return calls <= Tempo.QUICK_MS ? Tempo.QUICK_MS : Tempo.USUAL_MS;
        }
        return calls <= SLOW_MS ? SLOW_MS : calls <= 2 * SLOW_MS ? 2 * SLOW_MS : SLOWEST_MS;
    }

    /** The first beat after this time. */
    long nextMs(long wallMs) {
        return nextMs(wallMs, Math.max(tempo.periodMs(), Math.max(leastMs, affordableMs)));
    }

    static long nextMs(long wallMs, long periodMs) {
        return wallMs + periodMs - Math.floorMod(wallMs + LEAD_MS, periodMs);
    }
}
