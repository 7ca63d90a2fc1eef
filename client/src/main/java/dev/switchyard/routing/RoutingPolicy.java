package dev.switchyard.routing;

import java.time.Duration;

/**
 * What a router does when events get no verdict.
 *
 * @param resendsAll whether it resends whatever is unknown, or only what no leader has looked at
 * @param patienceMs after how long it answers unknown
 * @param maxBytes how much it holds before it answers that it is overloaded
 * @param maxPartitionBytes the same for one partition, so that one without a leader cannot crowd out the rest
 * @param maxFlyingBytes how much it sends to one partition before it waits for verdicts
 */
public record RoutingPolicy(
        boolean resendsAll, long patienceMs, long maxBytes, long maxPartitionBytes, long maxFlyingBytes) {
    private static final long CLIENT_FLYING_BYTES = 8L << 20;
    private static final long CLIENT_FLIGHT_MS = 4_000;
    /** A gateway passes a leader's refusal on, so it stays below what a leader takes: one request is no overload. */
    private static final long GATEWAY_FLYING_BYTES = 4L << 20;

    /** A client bounds its memory by blocking the sender instead. */
    public static RoutingPolicy forClient(Duration patience) {
        return new RoutingPolicy(true, patience.toMillis(), Long.MAX_VALUE, Long.MAX_VALUE, CLIENT_FLYING_BYTES);
    }

    public static RoutingPolicy forGateway(Duration patience, long maxBytes) {
        return new RoutingPolicy(false, patience.toMillis(), maxBytes, maxBytes / 4, GATEWAY_FLYING_BYTES);
    }

    /**
     * How long events may queue behind a busy leader. A gateway sheds them early: sent with little patience left, they
     * would cost the leader as much, and be answered unknown all the same.
     */
    long maxQueuedMs() {
        return resendsAll ? patienceMs : patienceMs * 2 / 5;
    }

    /**
     * A verdict that takes longer may come after its events were given up. On a slow link, a client's other calls
     * also wait behind its events, and must not time out.
     */
    long maxFlightMs() {
        return resendsAll ? Math.min(CLIENT_FLIGHT_MS, patienceMs / 2) : patienceMs / 2;
    }
}
