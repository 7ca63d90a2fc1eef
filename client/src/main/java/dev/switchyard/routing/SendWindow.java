package dev.switchyard.routing;

import dev.switchyard.protocol.ByteRate;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds what a log's leader has to judge for one router. A leader that holds more than it can judge in time answers only
 * attempts that were given up. Their senders then try again, and it never catches up.
 */
final class SendWindow {
    private static final int SLOW_GROWTH = 8;
    private static final int LOST_AFTER_PATIENCES = 6;

    /** A fixed limit would cap the rate, so a fast leader may have as much as it judges in this time. */
    private static final long AHEAD_MS = 100;

    /** What the window counts. Each is equal only to itself. */
    interface Sent {
        int bytes();

        long sentMs();
    }

    private final RoutingPolicy policy;
    /** Those that were given up too, since the leader still works on them. */
    private final Set<Sent> unanswered = new LinkedHashSet<>();

    private final ByteRate rate = new ByteRate();
    private long unansweredBytes;
    private long limitBytes;
    private long cutMs = Long.MIN_VALUE;

    SendWindow(RoutingPolicy policy) {
        this.policy = policy;
        limitBytes = policy.maxFlyingBytes();
    }

    boolean isFull() {
        return unansweredBytes >= limitBytes;
    }

    void sent(Sent flight) {
        unanswered.add(flight);
        unansweredBytes += flight.bytes();
    }

    /** For an attempt that has an answer of any kind, or has failed. */
    void ended(Sent flight) {
        unansweredBytes -= unanswered.remove(flight) ? flight.bytes() : 0;
    }

    /** The limit halves if verdicts come too late for events that have also queued here, and else grows back. */
    void judged(Sent flight, long nowMs) {
        if (!unanswered.contains(flight)) {
            return;
        }
        rate.add(flight.bytes(), nowMs);
        long tookMs = nowMs - flight.sentMs();
        if (tookMs < policy.maxFlightMs()) {
            // A whole chunk each time doubles the limit in a round trip, and so could quadruple the wait before it
            // shows.
            int gainBytes = flight.bytes() / (tookMs < policy.maxFlightMs() / 4 ? 1 : SLOW_GROWTH);
            long mostBytes = Math.max(policy.maxFlyingBytes(), rate.bytesIn(AHEAD_MS, nowMs));
            limitBytes = Math.min(mostBytes, limitBytes + gainBytes);
        } else if (flight.sentMs() >= cutMs || policy.resendsAll()) {
            // A client's whole window can be minutes of its link, too long to wait between cuts.
            limitBytes = Math.max(Chunk.MAX_BYTES, limitBytes / 2);
            cutMs = nowMs;
        }
    }

    /** So that answers which never come cannot shut the window for good. */
    void forgetLost(long nowMs) {
        while (!unanswered.isEmpty()) {
            Sent oldest = unanswered.iterator().next();
            if ((nowMs - oldest.sentMs()) / LOST_AFTER_PATIENCES < policy.patienceMs()) {
                return;
            }
            ended(oldest);
        }
    }

    void leaderChanged() {
        unanswered.clear();
        unansweredBytes = 0;
        limitBytes = policy.maxFlyingBytes();
    }
}
