package dev.switchyard.server.http;

import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Sheds senders when one network thread has more sockets ready than it can serve soon. Their requests wait in the kernel,
 * where no budget of bytes sees them. Left there, they would time out, and their senders would all connect again.
 */
public final class Backlog {
    static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** So that a pause of the process is not taken for a backlog. */
    public static final int ALWAYS_SERVED = 32;

    private static final long NS_PER_PAUSE_S = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PAUSE_S = 10;

    private static final ThreadLocal<Backlog> OF_THREAD = ThreadLocal.withInitial(Backlog::new);

    private int requests;
    private long beganNs;

    static Backlog ofThisThread() {
        return OF_THREAD.get();
    }

    /** A refused body must still be read, so the further behind a node is, the longer it asks senders to stay away. */
    public static Problem refusal(long waitedNs) {
        long pauseS = Math.max(1, Math.min(MAX_PAUSE_S, (waitedNs - MAX_TURN_NS) / NS_PER_PAUSE_S));
        return new Problem(
                429,
                "this node has too many requests waiting, and took nothing of this one",
                Map.of("Retry-After", Long.toString(pauseS)));
    }

    long turnNs(long nowNs) {
        return nowNs - beganNs;
    }

    /** @param thread runs its tasks once it has read every socket that was ready, which ends a turn */
    boolean admits(Executor thread, long nowNs) {
        if (requests++ == 0) {
            beganNs = nowNs;
            thread.execute(() -> requests = 0);
        }
        return requests <= ALWAYS_SERVED || turnNs(nowNs) < MAX_TURN_NS;
    }
}
