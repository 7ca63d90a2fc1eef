package dev.switchyard.server.metrics;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The whole cluster's state as metrics. Every node gives the same ones, so that they outlive any one node. */
final class ClusterMetrics {
    private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
    private final List<MetricSnapshot> snapshots = new ArrayList<>();

    private ClusterMetrics() {}

    static List<MetricSnapshot> of(Optional<Status> status, Optional<LedgerSummary> ledger) {
        ClusterMetrics metrics = new ClusterMetrics();
        boolean hasControl = status.filter(known -> known.degraded() == null).isPresent();
        metrics.flag("control_reachable", "Whether control's leader answered this node.", hasControl);
        metrics.flag("ledger_reachable", "Whether the ledger's leader answered this node.", ledger.isPresent());
        status.ifPresent(known -> {
            metrics.addRamp(known);
            metrics.addLanes(known);
            metrics.addReplicas(known);
            ledger.ifPresent(summary -> metrics.addLedger(summary, known));
        });
        metrics.gauges.values().forEach(gauge -> metrics.snapshots.add(gauge.build()));
        return metrics.snapshots;
    }

    private void addRamp(Status status) {
        gauge("log_time_seconds", "Log time, in Unix seconds.", (double)
                status.logTime().getEpochSecond());
        Instant archived = status.retention().archive() == null ? status.logTime() : status.archivedThrough();
        gauge(
                "archive_lag_seconds",
                "How far the archive is behind log time: 0 with no archive, and infinite until it is known.",
                archived == null
                        ? Double.POSITIVE_INFINITY
                        : (double) Duration.between(archived, status.logTime()).toSeconds());
        gauge("epoch", "The newest routing epoch.", (double) status.epoch());
        for (Status.Version version : status.versions()) {
            if (version.state() != Status.VersionState.RETIRED) {
                gauge(
                        "version_percent",
                        "A version's step in the newest epoch.",
                        version.percent(),
                        "version",
                        version.name());
            }
        }
        Status.Ramp ramp = status.ramp();
        if (ramp != null) {
            flag(
                    "ramp_phase",
                    "The last ramp's phase.",
                    true,
                    "candidate",
                    ramp.candidate(),
                    "phase",
                    NodeMetrics.label(ramp.phase()));
        }
    }

    private void addLanes(Status status) {
        for (Status.Version version : status.versions()) {
            boolean waits = status.sealingWaits().stream()
                    .anyMatch(wait -> wait.version().equals(version.name()));
            gauge(
                    "sealing_waits",
                    "1 while a version's windows cannot seal, for a guard or a recompute.",
                    waits ? 1 : 0,
                    "version",
                    version.name());
        }
        for (Status.LaneLag lane : status.lanes()) {
            String[] labels = {"version", lane.version(), "role", lane.role().toString()};
            long stuck = status.stuck().stream()
                    .filter(event -> event.version().equals(lane.version()) && event.role() == lane.role())
                    .count();
            gauge(
                    "worker_lag_seconds",
                    "How far a version's slowest log is behind log time.",
                    (double) lane.lagS(),
                    labels);
            gauge("worker_busy_ratio", "The load of a version's busiest worker, 0 to 1.", lane.busyShare(), labels);
            gauge("worker_crashes", "Crashes and hangs of a version's present build.", lane.crashes(), labels);
            gauge(
                    "worker_stuck_partitions",
                    "Logs with an event that a version cannot get past.",
                    (double) stuck,
                    labels);
        }
    }

    private void addReplicas(Status status) {
        flag("caught_up", "Whether every replica is current, so that a node may restart.", status.caughtUp());
        for (Status.Node node : status.nodes()) {
            flag("node_up", "Whether control hears from a node.", node.up(), "node", node.name());
            flag(
                    "node_slow",
                    "Whether a node keeps others waiting, and so is relieved of its leaders.",
                    node.slow(),
                    "node",
                    node.name());
            Long offsetMs = node.clockOffsetMs();
            if (offsetMs != null) {
                gauge(
                        "clock_offset_seconds",
                        "A node's clock less the cluster's.",
                        offsetMs / 1e3,
                        "node",
                        node.name());
            }
        }
        for (Status.Health health : Status.Health.values()) {
            long count = status.groups().stream()
                    .flatMap(group -> group.replicas().stream())
                    .filter(replica -> replica.health() == health)
                    .count();
            gauge("replicas", "Replicas by health.", (double) count, "health", NodeMetrics.label(health));
        }
        long leaderless =
                status.groups().stream().filter(group -> group.leader() == null).count();
        gauge("groups_without_leader", "Replicated logs with no leader.", (double) leaderless);
        long ofTwo = status.groups().stream()
                .filter(group -> group.replicas().stream().anyMatch(Status.ReplicaHealth::votedOut))
                .count();
        gauge("groups_of_two", "Replicated logs that have voted a replica out.", (double) ofTwo);
        long homeless =
                status.groups().stream().filter(Status.Group::waitsForRoom).count();
        gauge("groups_waiting_for_room", "Replicated logs whose new replica fits on no node.", (double) homeless);
    }

    private void addLedger(LedgerSummary ledger, Status status) {
        Settings settings = status.settings();
        long timeS = Math.max(ledger.timeS(), status.logTime().getEpochSecond());
        for (long sizeS : settings.windowsS()) {
            long overdueS = ledger.recent().stream()
                    .filter(state -> state.window().sizeS() == sizeS && state.version() == 0)
                    .mapToLong(state -> timeS - settings.closesAtS(state.window()))
                    .reduce(0, Math::max);
            gauge(
                    "window_overdue_seconds",
                    "How long ago the oldest recent pending window should have turned final.",
                    (double) overdueS,
                    "size",
                    Durations.format(sizeS));
        }
        Map<String, Comparison> newest = new TreeMap<>();
        Stream.concat(ledger.comparisons().stream(), ledger.sealing().comparisons().stream())
                .sorted(Comparator.comparingLong(Comparison::asOfS))
                .forEach(comparison -> newest.put(comparison.version(), comparison));
        newest.forEach((version, comparison) -> gauge(
                "shadow_differing_rows",
                "Rows that differed in a version's last compared window.",
                comparison.differing(),
                "version",
                version));
        gauge("ledger_memory_bytes", "What unsealed windows take of the heap of the ledger's leader.", (double)
                ledger.memory().bytes());
        gauge("ledger_memory_limit_bytes", "Past this, workers wait for the slowest log.", (double)
                ledger.memory().limitBytes());
        counter("ledger_ignored_commits", "Repeated commits, which are harmless.", ledger.ignoredCommits());
        counter(
                "ledger_refused_commits",
                "Commits with a row that their version does not own.",
                ledger.refusedCommits());
    }

    private void flag(String name, String help, boolean value, String... labels) {
        gauge(name, help, value ? 1 : 0, labels);
    }

    private void gauge(String name, String help, double value, String... labels) {
        gauges.computeIfAbsent(
                        name,
                        key -> GaugeSnapshot.builder().name("switchyard_" + key).help(help))
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(Labels.of(labels))
                        .value(value)
                        .build());
    }

    private void counter(String name, String help, long value) {
        snapshots.add(CounterSnapshot.builder()
                .name("switchyard_" + name)
                .help(help)
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build());
    }
}
