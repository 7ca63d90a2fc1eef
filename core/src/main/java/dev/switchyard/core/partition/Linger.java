package dev.switchyard.core.partition;

/**
 * How long a log gathers an entry from a stream of requests. Senders that wait for their answers before they send more fall silent
 * early in each wait, which then gains nothing, so it shrinks to about twice their round trip.
 */
public final class Linger {
    private static final long LEAST_WAIT_MS = 4;

    private long waitMs = Long.MAX_VALUE / 4;
    private long appendedMs = Long.MIN_VALUE / 2;
    private long arrivedMs;

    public void arrived(long nowMs) {
        arrivedMs = nowMs;
    }

    /** A whole period after the last entry, or less. */
    public long dueMs(long periodMs) {
        return appendedMs + Math.min(waitMs, periodMs);
    }

    /** The same on a beat. */
    long dueMs(Cadence cadence) {
        return waitMs < cadence.periodMs() ? appendedMs + waitMs : cadence.beatAfter(appendedMs);
    }

    /** For an entry that leaves because it is due. Call it before {@link #appended}. */
    public void waited(long periodMs, long nowMs) {
        boolean inVain = 2 * (nowMs - arrivedMs) > nowMs - appendedMs;
        long lastMs = Math.min(waitMs, periodMs);
        waitMs = inVain ? Math.max(LEAST_WAIT_MS, lastMs * 2 / 3) : lastMs * 3 / 2 + 1;
    }

    public void appended(long nowMs) {
        appendedMs = nowMs;
    }
}
