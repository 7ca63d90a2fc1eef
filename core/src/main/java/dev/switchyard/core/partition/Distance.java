package dev.switchyard.core.partition;

import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Tells a log whose replicas are far apart from one that is busy: not one of its commits is quick. Such a log gains nothing by
 * holding a batch back until the last is committed, and its senders would wait a round trip more.
 */
final class Distance {
    private static final long FAR_MS = 20;
    private static final int COMMITS_TO_TELL = 100;
    private static final int BATCHES_IN_A_ROUND_TRIP = 4;

    /** After so many of its quickest commits, a batch is held up by more than distance. The nearer follower may have failed. */
    private static final int OVERDUE = 3;

    private long quickestMs = Long.MAX_VALUE;
    private long commits;
    private @Nullable Draft untimed;

    /** The log applies a batch without a clock, so the next poll times it. */
    void committed(Draft batch) {
        untimed = batch;
    }

    private void time(long nowMs) {
        if (untimed != null) {
            quickestMs = Math.min(quickestMs, nowMs - untimed.appendedAtMs);
            commits++;
            untimed = null;
        }
    }

    /** From when a batch that is not full may follow these; {@code Long.MAX_VALUE} if it must wait for them. */
    long nextBatchMs(Deque<Draft> inFlight, long nowMs) {
        time(nowMs);
        if (inFlight.isEmpty()) {
            return Long.MIN_VALUE;
        }
        boolean far = commits >= COMMITS_TO_TELL && quickestMs >= FAR_MS;
        return far && nowMs - inFlight.getFirst().appendedAtMs < OVERDUE * quickestMs
                ? inFlight.getLast().appendedAtMs + quickestMs / BATCHES_IN_A_ROUND_TRIP
                : Long.MAX_VALUE;
    }
}
