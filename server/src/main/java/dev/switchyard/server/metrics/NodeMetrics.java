package dev.switchyard.server.metrics;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.runtime.MemoryBudget;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/** What one node counts and measures, for Prometheus. Any thread may call it. No metric names a tenant. */
public final class NodeMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final List<CounterDataPoint> events =
            byVerdict("switchyard_events_total", "Events that this node judged, from either interface.");
    private final List<CounterDataPoint> httpEvents =
            byVerdict("switchyard_http_events_total", "Events that this node answered for over HTTP.");
    private final Counter storedForClients =
            counter("switchyard_client_stored_events_total", "Events that this node's inbox stored for Java clients.");
    private final Counter requests =
            counter("switchyard_http_requests_total", "HTTP requests answered.", "route", "status");
    private final Counter unjudged = counter(
            "switchyard_unjudged_batches_total",
            "Batches that this node's logs turned away or were unsure of.",
            "outcome");
    private final Histogram timeToFinal = Histogram.builder()
            .name("switchyard_time_to_final_seconds")
            .help("From a smallest window's end plus grace until this node could read it as final.")
            .classicOnly()
            .classicUpperBounds(0.1, 0.25, 0.5, 1, 2, 5, 15, 60, 300)
            .withoutExemplars()
            .register(registry);
    private final Histogram acks = Histogram.builder()
            .name("switchyard_ack_seconds")
            .help("From the head of an HTTP request with events until its 200.")
            .classicOnly()
            .classicUpperBounds(0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
            .withoutExemplars()
            .register(registry);

    private final AckPhases phases = new AckPhases(registry);

    public NodeMetrics() {
        // A series that starts at its first increase shows no rate for that increase.
        Stream.of(Verdicts.Outcome.values())
                .filter(outcome -> outcome != Verdicts.Outcome.JUDGED)
                .forEach(outcome -> unjudged.initLabelValues(label(outcome)));
        MachineMetrics.register(registry);
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    /** The same partitions, with their verdicts counted. Events from both interfaces pass through here. */
    public PartitionIngress counting(PartitionIngress partitions) {
        return (partition, run) -> partitions.submit(partition, run).thenApply(this::count);
    }

    /** Adds a gauge that is read at each scrape, on any thread. */
    public void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(sink -> sink.call(value.getAsDouble()))
                .register(registry);
    }

    /** Lets a query join this node's own series with those that name nodes. */
    public void name(String node) {
        Info.builder()
                .name("switchyard_self_info")
                .help("This node's name.")
                .labelNames("node")
                .register(registry)
                .setLabelValues(node);
    }

    public void watch(MemoryBudget budget) {
        new MemoryMetrics(budget, registry).register();
    }

    public void countRequest(String route, int status) {
        requests.labelValues(route, Integer.toString(status)).inc();
    }

    /**
     * @param counts by {@link Verdict#code()}
     * @param undecodable how many of the invalid ones never reached a partition
     */
    public void countHttpEvents(int[] counts, int undecodable) {
        add(httpEvents, counts);
        events.get(Verdict.INVALID.code()).inc(undecodable);
    }

    public void countStoredForClient(int count) {
        storedForClients.inc(count);
    }

    /** This node's metrics, with the cluster's as far as control and the ledger answered. */
    public Bytes scrape(Optional<Status> status, Optional<LedgerSummary> ledger) {
        MetricSnapshots.Builder all = MetricSnapshots.builder();
        registry.scrape().forEach(all::metricSnapshot);
        ClusterMetrics.of(status, ledger).forEach(all::metricSnapshot);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, all.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Bytes.of(text.toByteArray());
    }

    public void observeAck(long nanos) {
        acks.observe(nanos / 1e9);
    }

    public void observe(AckTiming timing) {
        phases.observe(timing);
    }

    void observeTimeToFinal(double seconds) {
        timeToFinal.observe(seconds);
    }

    private Verdicts count(Verdicts verdicts) {
        if (verdicts.outcome() != Verdicts.Outcome.JUDGED) {
            unjudged.labelValues(label(verdicts.outcome())).inc();
        }
        int[] counts = new int[events.size()];
        for (byte code : verdicts.codes()) {
            counts[Verdict.of(code).code()]++;
        }
        add(events, counts);
        return verdicts;
    }

    private static void add(List<CounterDataPoint> counters, int[] counts) {
        for (int code = 0; code < counts.length; code++) {
            if (counts[code] > 0) {
                counters.get(code).inc(counts[code]);
            }
        }
    }

    private List<CounterDataPoint> byVerdict(String name, String help) {
        Counter counter = counter(name, help, "verdict");
        return Arrays.stream(Verdict.values())
                .map(verdict -> counter.labelValues(label(verdict)))
                .toList();
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
