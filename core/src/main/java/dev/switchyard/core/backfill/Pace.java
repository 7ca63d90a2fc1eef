package dev.switchyard.core.backfill;

/** How large the next portion of some backfills may be, and when work may begin again after a failure. */
final class Pace {
    private static final int MOST_EVENTS = 1 << 20;
    private static final long RETRY_MS = 1_000;

    private int mostEvents = MOST_EVENTS;
    private boolean hasFailed;
    private boolean hasJustFailed;
    private long begunMs;
    private long failedMs;

    int mostEvents() {
        return mostEvents;
    }

    void halve(long tooManyEvents) {
        mostEvents = (int) Math.max(1, Math.min(MOST_EVENTS, tooManyEvents / 2));
    }

    void grow(long easyEvents) {
        if (2 * easyEvents > mostEvents) {
            mostEvents = Math.min(MOST_EVENTS, 2 * mostEvents);
        }
    }

    boolean hasFailed() {
        return hasFailed;
    }

    /** @param yields whether others wait. They then get as much time as the failure took, which is long if a job hangs. */
    boolean isDue(long nowMs, boolean yields) {
        if (hasJustFailed) {
            hasJustFailed = false;
            failedMs = nowMs;
        }
        return !hasFailed || nowMs - failedMs >= Math.max(RETRY_MS, yields ? failedMs - begunMs : 0);
    }

    void begin(long nowMs) {
        begunMs = nowMs;
    }

    void end(boolean failed) {
        hasFailed = failed;
        hasJustFailed = failed;
    }
}
