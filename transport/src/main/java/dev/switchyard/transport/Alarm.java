package dev.switchyard.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One timer for many deadlines, by {@link Loops#nowMs}. A timer for each would wake the loop to be set. */
final class Alarm {
    static final long NEVER = Long.MAX_VALUE;

    /** Each ring looks at all deadlines, so those that lie close together share one. */
    private static final long LEAST_GAP_MS = 5;

    private final EventLoop loop;
    private final LongUnaryOperator expire;
    private volatile long ringsAtMs = NEVER;
    private @Nullable Future<?> timer;

    /** @param expire is given the time, on the loop. It ends what is overdue, and returns the next deadline. */
    Alarm(EventLoop loop, LongUnaryOperator expire) {
        this.loop = loop;
        this.expire = expire;
    }

    /** Any thread may call it, once {@code expire} can see that deadline. */
    void ringBy(long deadlineMs) {
        if (deadlineMs >= ringsAtMs) {
            return;
        }
        if (!loop.inEventLoop()) {
            loop.execute(() -> ringBy(deadlineMs));
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        ringsAtMs = deadlineMs;
        timer = loop.schedule(this::ring, deadlineMs - Loops.nowMs(), TimeUnit.MILLISECONDS);
    }

    private void ring() {
        timer = null;
        ringsAtMs = NEVER;
        long nowMs = Loops.nowMs();
        ringBy(Math.max(expire.applyAsLong(nowMs), nowMs + LEAST_GAP_MS));
    }
}
