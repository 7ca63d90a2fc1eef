package dev.switchyard.raft.host;

import java.util.concurrent.TimeUnit;

/**
 * Whether a replica's whole group has just started again. Then all its nodes replay, compile and meet their senders' backlog
 * at once, and fall silent for seconds. An election would only make the next leader begin again, so silence counts later. A
 * closed connection still counts at once.
 */
final class ColdStart {
    static final int SILENCE_MS = 4_000;

    private static final long LASTS_NS = TimeUnit.SECONDS.toNanos(90);

    private final long startNs = System.nanoTime();
    private final boolean hadLog;
    private volatile boolean ofWholeGroup;

    /** @param hadLog false for a new group, which has nothing to replay */
    ColdStart(boolean hadLog) {
        this.hadLog = hadLog;
    }

    /** It votes or stands before it has known any leader. */
    void noteFirstElection() {
        ofWholeGroup = hadLog;
    }

    boolean lasts() {
        return ofWholeGroup && System.nanoTime() - startNs < LASTS_NS;
    }

    boolean excuses(long silentMs) {
        return silentMs < SILENCE_MS && lasts();
    }
}
