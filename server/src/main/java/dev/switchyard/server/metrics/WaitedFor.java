package dev.switchyard.server.metrics;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.LinkedHashSet;
import java.util.Set;

/** Which nodes this one's slow requests waited for. It names only the latest few, or a cluster would have its size squared in series. */
final class WaitedFor {
    static final int MOST_SERIES = 24;

    private record Labels(String node, String phase) {}

    private final Counter seconds;
    /** The one that was last longest ago comes first. */
    private final Set<Labels> shown = new LinkedHashSet<>();

    WaitedFor(PrometheusRegistry registry) {
        seconds = Counter.builder()
                .name("switchyard_waited_for_seconds_total")
                .help("How long slow requests waited for their last log after half of their events were answered,"
                        + " by the node and the phase in which that log's events spent longest.")
                .labelNames("node", "phase")
                .withoutExemplars()
                .register(registry);
    }

    synchronized void observe(AckTiming slow) {
        if (slow.node().isEmpty()) {
            return;
        }
        Labels labels = new Labels(slow.node(), slow.longestElsewhere().label());
        shown.remove(labels);
        shown.add(labels);
        seconds.labelValues(labels.node, labels.phase).inc(slow.us(Phase.SLOWEST) / 1e6);
        if (shown.size() > MOST_SERIES) {
            Labels oldest = shown.iterator().next();
            shown.remove(oldest);
            seconds.remove(oldest.node, oldest.phase);
        }
    }
}
