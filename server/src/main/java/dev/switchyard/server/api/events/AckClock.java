package dev.switchyard.server.api.events;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import dev.switchyard.client.BatchResult;
import dev.switchyard.routing.Journey;
import dev.switchyard.server.inbox.StoredResult;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Times one request's phases. It passes from thread to thread with the request. */
final class AckClock {
    private final AckTiming timing = new AckTiming();
    private final long beganNs;
    private long lapNs;

    AckClock(long beganNs) {
        this.beganNs = beganNs;
        lapNs = beganNs;
    }

    /** The time since the last lap belongs to this phase. */
    AckClock lap(Phase ended) {
        long nowNs = System.nanoTime();
        timing.add(ended, (nowNs - lapNs) / 1000);
        lapNs = nowNs;
        return this;
    }

    AckTiming stop(@Nullable BatchResult judged, UnaryOperator<String> nameOf) {
        if (judged instanceof StoredResult stored) {
            timing.add(Phase.STORE, stored.storeUs());
            return stop(stored.rest(), nameOf);
        }
        Journey journey = Journey.of(judged);
        if (journey != null) {
            journey.addTo(timing, nameOf);
        }
        return timing.add(Phase.REPLY, (System.nanoTime() - beganNs) / 1000 - timing.totalUs());
    }
}
