package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A cluster's status, for people. */
final class StatusText {

    private StatusText() {}

    static String full(Status status) {
        Settings settings = status.settings();
        Status.Ramp ramp = status.ramp();
        return headline(
                        status.logTime().toString(),
                        status.epoch(),
                        status.caughtUp(),
                        status.nodes().stream().anyMatch(Status.Node::warmingUp))
                + (status.epoch() == 0 ? "" : identities(status) + archive(status))
                + "Release %s, cluster version %d. Windows %s, lateness %s, grace %s, %s.\n\n"
                        .formatted(
                                status.release(),
                                status.clusterVersion(),
                                settings.windowsS().stream()
                                        .map(Durations::format)
                                        .collect(Collectors.joining(",")),
                                Durations.format(settings.latenessS()),
                                Durations.format(settings.graceS()),
                                Text.count(settings.partitions(), "partition") + " in "
                                        + Text.count(
                                                status.groups().stream()
                                                        .filter(group ->
                                                                group.group().isPartition())
                                                        .count(),
                                                "log")
                                        + (settings.ledgerShards() == 1
                                                ? ""
                                                : ", " + settings.ledgerShards() + " ledger shards"))
                + versions(status)
                + (ramp == null ? "" : "\n" + RampText.headline(ramp))
                + guards(status)
                + "\n" + nodes(status)
                + problems(status);
    }

    private static String identities(Status status) {
        long rememberS =
                Math.max(status.retention().rememberS(), status.settings().latenessS());
        return "Identities are remembered for " + Durations.format(rememberS) + ", and since "
                + status.rememberedSince() + ".\n";
    }

    private static String archive(Status status) {
        String url = status.retention().archive();
        if (url == null) {
            return "";
        }
        return "The archive in " + Text.line(url)
                + (status.archivedThrough() == null
                        ? " has no whole copy of this cluster yet"
                        : " is whole up to " + status.archivedThrough()
                                + (status.archivedSince() == null
                                        ? ""
                                        : ", and has the events from " + status.archivedSince()))
                + ".\n";
    }

    private static String guards(Status status) {
        return status.guards().stream()
                .map(guard -> "%s's windows seal only if they match %s's; the last so far is due at %s.\n"
                        .formatted(guard.candidate(), guard.base(), guard.until()))
                .collect(Collectors.joining());
    }

    /** What an ingest token or one tenant's token may see. */
    static String brief(JsonNode status) {
        Table table = new Table("VERSION", "STATE", "PERCENT");
        for (JsonNode version : status.path("versions")) {
            table.row(
                    version.path("name").asText(),
                    version.path("state").asText(),
                    Words.percent(version.path("percent").asDouble()));
        }
        return headline(
                        status.path("log_time").asText(),
                        status.path("epoch").asLong(),
                        status.path("caught_up").asBoolean(),
                        false)
                + "\n" + table;
    }

    private static String headline(String logTime, long epoch, boolean caughtUp, boolean warmingUp) {
        if (epoch == 0) {
            return "This node has not seen the cluster start yet.\n";
        }
        return "Log time " + logTime + ", epoch " + epoch + ". "
                + (caughtUp
                        ? "Every replica is current.\n"
                        : warmingUp
                                ? "A node is NOT yet doing its share after its start: restart no node.\n"
                                : "Some replicas are NOT current: restart no node.\n");
    }

    static String versions(Status status) {
        Table table = new Table("VERSION", "STATE", "PERCENT", "BUCKETS", "LAG", "BUILD", "JOB");
        for (Status.Version version : status.versions()) {
            table.row(
                    version.name(),
                    word(version.state()) + (version.busyUntil() == null ? "" : " until " + version.busyUntil()),
                    Words.percent(version.percent()),
                    version.buckets(),
                    lag(status, version.name()),
                    version.build().id(),
                    (version.borrowedFrom() == null ? "" : version.borrowedFrom() + "'s, not its own: ")
                            + JobText.of(version.build()));
        }
        return table.toString();
    }

    private static String lag(Status status, String version) {
        String lanes = status.lanes().stream()
                .filter(lane -> lane.version().equals(version))
                .map(lane -> (lane.shadow() ? lane.role() + " " : "")
                        + Durations.format(lane.lagS())
                        + (lane.crashes() == 0 ? "" : " (crashes: " + lane.crashes() + ")"))
                .collect(Collectors.joining(", "));
        return lanes.isEmpty() ? "-" : lanes;
    }

    private static String nodes(Status status) {
        Table table = new Table("NODE", "STATE", "ADDRESS", "ZONE", "RELEASE", "REPLICAS", "LEADERS", "CLOCK");
        for (Status.Node node : status.nodes()) {
            Long offsetMs = node.clockOffsetMs();
            table.row(
                    node.name(),
                    (node.up() ? "up" : "DOWN")
                            + (node.draining() ? ", draining" : "")
                            + (node.diskLow() ? ", disk low" : "")
                            + (node.memoryLow() ? ", memory low" : "")
                            + (node.slow() ? ", slow" : "")
                            + (node.warmingUp() ? ", warming up" : ""),
                    node.host() + ":" + node.port(),
                    node.zone(),
                    node.release(),
                    node.replicas(),
                    node.leaders(),
                    offsetMs == null ? null : String.format(Locale.ROOT, "%+d ms", offsetMs));
        }
        return table.toString();
    }

    static String groups(Status status) {
        Table table = new Table("GROUP", "LEADER", "REPLICAS", "MOVING TO");
        for (Status.Group group : status.groups()) {
            String replicas = group.replicas().stream()
                    .map(replica -> replica.node() + " " + (replica.loading() ? "loading" : word(replica.health()))
                            + (replica.votedOut() ? " (voted out)" : ""))
                    .collect(Collectors.joining(", "));
            List<String> target = group.movingTo();
            table.row(group.group(), group.leader(), replicas, target == null ? null : String.join(", ", target));
        }
        return table.toString();
    }

    /** Empty while all is well. */
    static String problems(Status status) {
        StringBuilder text = new StringBuilder();
        if (status.degraded() != null) {
            text.append("\nThis status may be old or partial: " + Text.line(status.degraded()) + "\n");
        }
        status.warnings().forEach(warning -> text.append("\nWARNING: " + Text.line(warning) + "\n"));
        long leaderless =
                status.groups().stream().filter(group -> group.leader() == null).count();
        if (leaderless > 0) {
            text.append("\nWithout a leader: " + Text.count(leaderless, "group") + ". See `status --groups`.\n");
        }
        for (Status.Waiting waiting : status.waiting()) {
            text.append("\n%s waits to hear from %s before it rejoins %s.\n  %s\n"
                    .formatted(
                            waiting.node(),
                            String.join(" and ", waiting.waitingFor()),
                            Text.count(waiting.groups().size(), "group"),
                            Text.line(waiting.advice())));
        }
        for (Status.Node node : status.nodes()) {
            node.limitsReached()
                    .forEach(limit ->
                            text.append("\n" + node.name() + " is at its memory limit for " + Text.line(limit) + "\n"));
        }
        if (status.ledgerFull() != null) {
            text.append("\n" + Text.line(status.ledgerFull()) + "\n");
        }
        status.sealingWaits()
                .forEach(wait ->
                        text.append("\nSealing waits for " + wait.version() + ": " + Text.line(wait.reason()) + "\n"));
        status.stuck().forEach(stuck -> text.append(stuck(stuck)));
        status.work().forEach(work -> text.append("\n" + Text.line(work.describe()) + "\n"));
        return text.toString();
    }

    private static String stuck(Status.Stuck stuck) {
        WorkerReport.Stuck event = stuck.event();
        return """

                %s is STUCK%s on %s. %s
                %s  Error: %s
                  Fix:   %s
                """.formatted(
                        stuck.version(),
                        event.hasEvent() ? " in log " + event.partition() : "",
                        stuck.node(),
                        switch (stuck.role()) {
                            case OWNER ->
                                event.inBackfill()
                                        ? "Backfills and exports wait, but no window does."
                                        : "Any window that it owns stays pending.";
                            case SHADOW -> "It is a shadow, so no window waits.";
                            case GUARD, GUARD_REPLAY, CLEARANCE ->
                                "It is a guard's base, so the candidate's windows cannot seal.";
                            case REPLAY -> "It is recomputing, so its windows cannot seal.";
                        },
                        event.hasEvent() ? eventLine(event) : "",
                        Text.line(event.error()),
                        Text.line(stuck.fix()));
    }

    private static String eventLine(WorkerReport.Stuck event) {
        return "  Event: tenant %s, meter %s, source %s, id %s, time %s\n"
                .formatted(
                        Text.json(event.tenant()),
                        Text.json(event.meter()),
                        Text.json(event.source()),
                        Text.json(event.id()),
                        event.time());
    }

    static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
