package dev.switchyard.routing;

import dev.switchyard.protocol.Verdicts;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers inboxes the events that wait for a stalled log. They went there while no inbox could take them, as in the seconds after two
 * nodes have died, and would hold their sender up for the whole outage. Their log keeps them until they are stored, so an offer that
 * fails costs nothing. The router's monitor guards it.
 */
final class Rescue {
    static final long LOOK_EVERY_MS = 250;

    /** What one pass has left is mostly too late to store. */
    private static final long BETWEEN_PASSES_MS = 5_000;

    record Offer(EventRouter.Stranded events, InboxChoice.Pick pick) {}

    private final EventRouter homes;
    private final InboxChoice nodes;
    private final Consumer<Offer> departures;
    private final Queue<EventRouter.Stranded> pass = new ArrayDeque<>();
    private boolean isOffering;
    private long nextPassMs = Long.MIN_VALUE;

    Rescue(EventRouter homes, InboxChoice nodes, Consumer<Offer> departures) {
        this.homes = homes;
        this.nodes = nodes;
        this.departures = departures;
    }

    /** Call it every {@link #LOOK_EVERY_MS}. It has one offer on its way at a time. */
    void advance(long nowMs) {
        if (isOffering || nodes.isEmpty()) {
            return;
        }
        if (pass.isEmpty() && nowMs >= nextPassMs) {
            pass.addAll(homes.stranded(nowMs));
        }
        while (!pass.isEmpty() && !pass.element().stillWaits(nowMs)) {
            pass.remove();
        }
        EventRouter.Stranded next = pass.peek();
        InboxChoice.Pick pick = next == null ? null : nodes.first(next.chunk().size(), nowMs);
        if (next != null && pick != null) {
            // Its log may yet call it a duplicate of this copy.
            next.chunk().inDoubt = true;
            isOffering = true;
            departures.accept(new Offer(next, pick));
        }
    }

    /** @param reply null if none came */
    void ended(Offer offer, StoreProtocol.@Nullable Reply reply, long nowMs) {
        isOffering = false;
        if (reply == null) {
            nodes.failed(offer.pick, nowMs);
        } else if (reply.verdicts().outcome() != Verdicts.Outcome.JUDGED
                || reply.verdicts().codes().length != offer.events.chunk().count()) {
            nodes.turnedAway(offer.pick, reply.busyPercent(), nowMs);
        } else {
            nodes.stored(offer.pick, reply.busyPercent(), nowMs);
            homes.settleStored(pass.remove(), reply.verdicts());
            nextPassMs = nowMs + BETWEEN_PASSES_MS;
            advance(nowMs);
        }
    }
}
