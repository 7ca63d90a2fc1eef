package dev.switchyard.server.metrics;

import dev.switchyard.server.runtime.MemoryAccount;
import dev.switchyard.server.runtime.MemoryBudget;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.ToLongFunction;

/** The accounts of a node's memory budget. */
record MemoryMetrics(MemoryBudget budget, PrometheusRegistry registry) {
    private static final String LABEL = "use";

    void register() {
        gauge("switchyard_memory_used_bytes", "Heap that each use holds.", MemoryAccount::usedBytes);
        gauge("switchyard_memory_limit_bytes", "Heap that each use may hold.", MemoryAccount::limitBytes);
        CounterWithCallback.builder()
                .name("switchyard_memory_limit_reached_total")
                .help("How often a use had to spill, wait or refuse.")
                .labelNames(LABEL)
                .callback(sink ->
                        budget.accounts().forEach(each -> sink.call((double) each.timesReached(), each.label())))
                .register(registry);
    }

    private void gauge(String name, String help, ToLongFunction<MemoryAccount> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(LABEL)
                .callback(sink ->
                        budget.accounts().forEach(each -> sink.call((double) value.applyAsLong(each), each.label())))
                .register(registry);
    }
}
