package dev.switchyard.routing;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Waits;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Where a delivery's time went: the way of the run that was answered last, and how far it was behind the others. */
public final class Journey {
    /** One run's way to the node that the router called, and back. */
    record Leg(int log, String address, long sentMs, long answeredMs, Waits waits) {}

    private final long beganMs;
    private int eventsToHalf;
    private long halfMs;
    private @Nullable Leg last;

    Journey(int events, long beganMs) {
        this.beganMs = beganMs;
        eventsToHalf = (events + 1) / 2;
    }

    /** Null unless a router made the result. */
    public static @Nullable Journey of(@Nullable BatchResult result) {
        return result instanceof Delivery delivery ? delivery.journey : null;
    }

    void answered(Leg leg, int events) {
        if (eventsToHalf > 0) {
            eventsToHalf -= events;
            halfMs = leg.answeredMs;
        }
        // A node answers its runs together, so the one that held up the reply need not be the last in it.
        if (last == null || !last.address.equals(leg.address) || leg.waits.totalMs() >= last.waits.totalMs()) {
            last = leg;
        }
    }

    /** @param nameOf a node's name by its address, or empty */
    public void addTo(AckTiming timing, UnaryOperator<String> nameOf) {
        Leg leg = last;
        if (leg == null) {
            return;
        }
        Waits waits = leg.waits;
        long firstHopMs = Math.max(0, leg.answeredMs - leg.sentMs - waits.totalMs());
        boolean beyondRelay = !waits.leader().isEmpty() && waits.totalMs() > 2 * waits.relayMs() + firstHopMs;
        timing.add(Phase.GATEWAY, 1000 * (leg.sentMs - beganMs))
                .add(Phase.RELAY, 1000 * waits.relayMs())
                .add(Phase.NETWORK, 1000 * (firstHopMs + waits.networkMs()))
                .add(Phase.LEADER, 1000 * waits.queueMs())
                .add(Phase.CUT, 1000 * waits.cutMs())
                .add(Phase.COMMIT, 1000 * waits.commitMs())
                .add(Phase.SLOWEST, 1000 * (leg.answeredMs - halfMs))
                .waitedFor(leg.log, nameOf.apply(beyondRelay ? waits.leader() : leg.address));
    }
}
