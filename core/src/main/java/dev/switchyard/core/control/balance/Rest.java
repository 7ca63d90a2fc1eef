package dev.switchyard.core.control.balance;

/** How long a node is spared after it has had too much. Senders pay for each try at it, so each relapse doubles the rest. */
public final class Rest {
    private static final long FIRST_MS = 60_000;
    private static final long MOST_MS = 32 * FIRST_MS;
    /** A node that has been well for this long starts afresh. */
    private static final long WELL_MS = 300_000;

    private long lengthMs = FIRST_MS;
    private long endMs = Long.MIN_VALUE;

    /** Begins a rest, or starts the present one again. */
    public void begin(long nowMs) {
        if (nowMs > endMs) {
            lengthMs = nowMs > endMs + WELL_MS ? FIRST_MS : Math.min(MOST_MS, 2 * lengthMs);
        }
        endMs = nowMs + lengthMs;
    }

    public boolean lasts(long nowMs) {
        return nowMs < endMs;
    }
}
