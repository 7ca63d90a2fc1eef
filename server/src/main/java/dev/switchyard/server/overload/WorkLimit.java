package dev.switchyard.server.overload;

import java.util.function.Supplier;

/**
 * How much work a node has under way at most. More than it gets through in a moment would only wait in queues that know no
 * tenants, and end after its senders had given up. How much that is changes tenfold while a JVM warms up, so it is found by trial.
 */
final class WorkLimit {
    static final long LOOK_MS = 100;
    /** While threads queue for the cores, a slower answer has waited for those. */
    static final long PROMPT_MS = 200;
    /** Otherwise the cause may be a far region or a slow disk, which need more under way and not less. */
    static final long BEARABLE_MS = 1_000;

    private final long least;
    private final Supplier<Pressure> gauge;
    private long limit;
    private long lookedMs;
    private long cutMs;
    private long answeredMs;
    private long answered;
    private long quick;
    private long slow;
    private long unbearable;
    private long mostUnderWay;
    private boolean reached;

    WorkLimit(long least, Supplier<Pressure> gauge) {
        this.least = least;
        this.gauge = gauge;
        limit = 2 * least;
    }

    boolean admitsMoreThan(long underWay) {
        mostUnderWay = Math.max(mostUnderWay, underWay);
        reached |= underWay >= limit;
        return underWay < limit;
    }

    /** What began before the last cut says nothing of its effect. */
    void answered(long work, long begunMs, long nowMs) {
        answeredMs = nowMs;
        if (begunMs >= cutMs) {
            long tookMs = nowMs - begunMs;
            answered += work;
            quick += tookMs < PROMPT_MS / 2 ? work : 0;
            slow += tookMs > PROMPT_MS ? work : 0;
            unbearable += tookMs > BEARABLE_MS ? work : 0;
        }
    }

    void lookIfDue(long nowMs) {
        if (nowMs - lookedMs < LOOK_MS) {
            return;
        }
        lookedMs = nowMs;
        if (mostUnderWay >= least) {
            adjust(gauge.get(), nowMs);
        }
        answered = 0;
        quick = 0;
        slow = 0;
        unbearable = 0;
        mostUnderWay = 0;
        reached = false;
    }

    private void adjust(Pressure pressure, long nowMs) {
        long late = switch (pressure) {
            // If any answer is prompt, the others wait for one log and not in a common queue.
            case NONE -> slow == answered ? unbearable : 0;
            case CPU -> slow;
            case WORKERS -> answered;
        };
        if (2 * late > answered) {
            limit = Math.max(least, Math.min(limit, mostUnderWay) * 4 / 5);
            cutMs = nowMs;
        } else if (reached && (2 * quick > answered || (pressure == Pressure.NONE && nowMs - answeredMs > PROMPT_MS))) {
            // Also with no answer at all, so that what waits for a log without a leader holds up no other log.
            limit += limit / 2;
        } else if (reached && answered > 0) {
            limit += limit / 10;
        }
    }
}
