package dev.switchyard.core.partition;

/**
 * Sees when the runs of a round have all arrived. Routers send together, so a batch is whole once it has as many runs as the
 * last ones had. It needs no wall clock.
 *
 * <p>Runs that keep arriving while an entry is on its way are a stream, which has no such end. They get one entry a period.
 */
final class RoundWatch {
    /** So that a router which is late now and then does not hold up the next round. */
    private static final int SPARE_ENTRIES = 3;

    /** A run that comes this much of a period after a round's first is taken to be of the next. */
    private static final int LONGEST_ROUND_PERCENT = 70;

    /** Routers' timers differ. After this much of a period in silence, those that are missing had nothing to send. */
    private static final int SILENCE_PERCENT = 20;

    private record Round(long beganMs, int runs) {
        static final Round NONE = new Round(Long.MIN_VALUE / 2, 0);

        Round with(int more) {
            return new Round(beganMs, runs + more);
        }

        boolean reaches(long atMs, long periodMs) {
            return atMs - beganMs < periodMs * LONGEST_ROUND_PERCENT / 100;
        }
    }

    private Round round = Round.NONE;
    private Round last = Round.NONE;
    private int expectedRuns;
    private long lastPeriodMs = Cadence.ROUND_MS;

    private boolean gathering;
    private long gatheringSinceMs;
    private long arrivedMs;
    private boolean overlapped;
    /** Each entry of a stream moves it on by a period. */
    private long spentUntilMs = Long.MIN_VALUE / 2;

    void arrived(long nowMs, boolean duringEntry) {
        boolean allWereAnswered = !gathering && !duringEntry;
        if (allWereAnswered || !round.reaches(nowMs, lastPeriodMs)) {
            expectedRuns = Math.max(round.runs, last.runs);
            last = round;
            round = new Round(nowMs, 0);
        }
        round = round.with(1);
        arrivedMs = nowMs;
        if (!gathering) {
            gathering = true;
            gatheringSinceMs = nowMs;
            overlapped = duringEntry;
        }
    }

    long dueMs(long periodMs) {
        long silentMs = arrivedMs + Math.min(periodMs, Cadence.ROUND_MS) * SILENCE_PERCENT / 100;
        long wholeMs = isShort() ? Math.min(silentMs, gatheringSinceMs + periodMs / 2) : Long.MIN_VALUE;
        return Math.max(wholeMs, spentUntilMs - SPARE_ENTRIES * periodMs);
    }

    /** For a batch that left because it was due. */
    void waited(long periodMs, long nowMs) {
        if (overlapped) {
            spentUntilMs = Math.max(spentUntilMs, nowMs) + periodMs;
        }
        if (isShort() && last.reaches(round.beganMs, periodMs)) {
            // It was only the end of the last round, which left too early.
            round = last.with(round.runs);
            last = Round.NONE;
        }
        lastPeriodMs = periodMs;
        gathering = false;
        overlapped = false;
    }

    private boolean isShort() {
        return gathering && round.runs < expectedRuns;
    }
}
