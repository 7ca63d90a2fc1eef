package dev.switchyard.routing;

/** Whether a log gives verdicts for the events that wait for it. */
final class LogProgress {
    /** Longer than a failover. */
    static final long STALLED_MS = 5_000;

    private static final long LATELY_MS = 1_000;
    private static final long NEVER = -1;

    private long judgedMs = NEVER;
    private long waitingSinceMs = NEVER;
    private long waitedMs;

    /** Call it in each round in which events wait. */
    void waits(long nowMs) {
        if (waitingSinceMs == NEVER || nowMs - waitedMs > STALLED_MS) {
            waitingSinceMs = nowMs;
        }
        waitedMs = nowMs;
    }

    void judged(long nowMs) {
        judgedMs = nowMs;
        waitingSinceMs = NEVER;
    }

    boolean isStalled(long nowMs) {
        return waitingSinceMs != NEVER && waitedMs - waitingSinceMs >= STALLED_MS && nowMs - waitedMs <= STALLED_MS;
    }

    /** Whether it has given verdicts lately, or for all that it was ever sent. */
    boolean answers(long nowMs) {
        return judgedMs != NEVER && (waitingSinceMs == NEVER || nowMs - judgedMs < LATELY_MS);
    }
}
