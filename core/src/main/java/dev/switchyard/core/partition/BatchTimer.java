package dev.switchyard.core.partition;

/**
 * Says when a batch is due. A leader that can afford an entry for each of the routers' rounds asks {@link RoundWatch}.
 *
 * <p>Any other gives a steady stream one entry each beat. Senders that wait for their answers before they send more
 * fall silent early in each wait, which then gains nothing, so it shrinks to about twice their round trip.
 */
final class BatchTimer {
    private static final long LEAST_WAIT_MS = 4;

    private final RoundWatch rounds = new RoundWatch();
    private long waitMs = Long.MAX_VALUE / 4;
    private long appendedMs = Long.MIN_VALUE / 2;
    private long arrivedMs;

    void arrived(long nowMs, boolean duringEntry) {
        rounds.arrived(nowMs, duringEntry);
        arrivedMs = nowMs;
    }

    long dueMs(Cadence cadence) {
        if (cadence.followsRounds()) {
            return rounds.dueMs(cadence.periodMs());
        }
        return waitMs < cadence.periodMs() ? appendedMs + waitMs : cadence.beatAfter(appendedMs);
    }

    /** For a batch that left because it was due. */
    void waited(Cadence cadence, long nowMs) {
        if (cadence.followsRounds()) {
            rounds.waited(cadence.periodMs(), nowMs);
            return;
        }
        boolean inVain = 2 * (nowMs - arrivedMs) > nowMs - appendedMs;
        long lastMs = Math.min(waitMs, cadence.periodMs());
        waitMs = inVain ? Math.max(LEAST_WAIT_MS, lastMs * 2 / 3) : lastMs * 3 / 2 + 1;
    }

    void appended(long nowMs) {
        appendedMs = nowMs;
    }
}
