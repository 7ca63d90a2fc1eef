package dev.switchyard.core.partition;

/**
 * Says when a batch is due. A leader that can afford an entry for each of the routers' rounds asks {@link RoundWatch}. Any other
 * gives a steady stream one entry each beat, and asks {@link Linger}.
 */
final class BatchTimer {
    private final RoundWatch rounds = new RoundWatch();
    private final Linger linger = new Linger();

    void arrived(long nowMs, boolean duringEntry) {
        rounds.arrived(nowMs, duringEntry);
        linger.arrived(nowMs);
    }

    long dueMs(Cadence cadence) {
        return cadence.followsRounds() ? rounds.dueMs(cadence.periodMs()) : linger.dueMs(cadence);
    }

    /** For a batch that left because it was due. */
    void waited(Cadence cadence, long nowMs) {
        if (cadence.followsRounds()) {
            rounds.waited(cadence.periodMs(), nowMs);
        } else {
            linger.waited(cadence.periodMs(), nowMs);
        }
    }

    void appended(long nowMs) {
        linger.appended(nowMs);
    }
}
