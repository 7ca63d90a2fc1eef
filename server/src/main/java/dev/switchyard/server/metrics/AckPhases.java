package dev.switchyard.server.metrics;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;

/** Where the time of this node's requests went. Sums cost less than histograms, and phases' sums add up. */
final class AckPhases {
    private static final long SLOW_US = 100_000;

    private record Kind(CounterDataPoint requests, List<CounterDataPoint> seconds) {}

    private final Kind quick;
    private final Kind slow;
    private final WaitedFor waitedFor;

    AckPhases(PrometheusRegistry registry) {
        Counter requests = Counter.builder()
                .name("switchyard_timed_requests_total")
                .help("HTTP requests whose events this node took to their logs. A slow one took over 100 ms.")
                .labelNames("speed")
                .withoutExemplars()
                .register(registry);
        Counter seconds = Counter.builder()
                .name("switchyard_ack_phase_seconds_total")
                .help("Their time by phase. The time of the phase 'slowest' is also in the others.")
                .labelNames("speed", "phase")
                .withoutExemplars()
                .register(registry);
        waitedFor = new WaitedFor(registry);
        quick = kind("quick", requests, seconds);
        slow = kind("slow", requests, seconds);
    }

    private static Kind kind(String speed, Counter requests, Counter seconds) {
        return new Kind(
                requests.labelValues(speed),
                Phase.ALL.stream()
                        .map(phase -> seconds.labelValues(speed, phase.label()))
                        .toList());
    }

    void observe(AckTiming timing) {
        boolean isSlow = timing.totalUs() > SLOW_US;
        if (isSlow) {
            waitedFor.observe(timing);
        }
        Kind kind = isSlow ? slow : quick;
        kind.requests.inc();
        for (Phase phase : Phase.ALL) {
            if (timing.us(phase) > 0) {
                kind.seconds.get(phase.index()).inc(timing.us(phase) / 1e6);
            }
        }
    }
}
