package dev.switchyard.server.metrics;

import dev.switchyard.server.runtime.MachineTime;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.function.Supplier;

/** What tells whether a slow machine lacks CPU, or has a bad disk or link. */
final class MachineMetrics {
    private MachineMetrics() {}

    static void register(PrometheusRegistry registry) {
        MachineTime machine = new MachineTime();
        add(
                registry,
                "switchyard_machine_cpu_seconds_total",
                "The time of the cores that this node may use. 'stolen' is what a host gave its other guests.",
                "use",
                machine::cpuSeconds);
        add(
                registry,
                "switchyard_machine_tcp_segments_total",
                "TCP segments that this machine has sent, and those that it had to send again.",
                "kind",
                machine::tcpSegments);
    }

    private static void add(
            PrometheusRegistry registry, String name, String help, String label, Supplier<Map<String, Double>> values) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .callback(sink -> values.get().forEach((kind, value) -> sink.call(value, kind)))
                .register(registry);
    }
}
