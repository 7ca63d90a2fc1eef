package dev.switchyard.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Durations;
import dev.switchyard.transport.Loops;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Waits until every node of a local cluster serves and every replica has caught up, or says why not. */
final class Readiness {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    /** Log time that has stood still for this long needs an operator. */
    private static final long STOPPED_LIMIT_MS = 10_000;

    private static final int LOG_TAIL_BYTES = 4096;
    private static final int LOG_TAIL_LINES = 15;

    private final ClusterFolder folder;
    private final NodeProcesses processes;
    private final Map<String, ClusterApi> nodes = new LinkedHashMap<>();
    private String obstacle = "";
    private @Nullable Status last;
    private @Nullable Duration foundingOffset;
    private long stoppedSinceMs = Long.MAX_VALUE;

    Readiness(ClusterFolder folder, NodeProcesses processes, List<Member> members, Endpoints endpoints) {
        this.folder = folder;
        this.processes = processes;
        for (int i = 0; i < members.size(); i++) {
            ClusterApi node = new ClusterApi(endpoints.only(i));
            nodes.put(members.get(i).name(), node.withPatience(Duration.ZERO).withTimeout(CALL_TIMEOUT));
        }
    }

    /** Returns the status, in which a job may still be unable to run: that takes a running cluster to mend. */
    Status await(Duration limit) {
        if (!Poll.until(limit, this::ready)) {
            throw Failure.unknown("the cluster is not ready after " + Durations.format(limit.toSeconds()) + ": "
                    + obstacle + "\nThe nodes' logs are in " + folder.dir());
        }
        return Objects.requireNonNull(last);
    }

    /** For a founding. Time begins only once someone vouches for it, and here the nodes read the clock of the user who starts them. */
    Readiness confirmingTime(Duration clockOffset) {
        foundingOffset = clockOffset;
        return this;
    }

    private boolean ready() {
        Set<String> running = processes.running().keySet();
        for (String name : nodes.keySet()) {
            if (!running.contains(name)) {
                throw Failure.unknown(name + " has stopped. The end of " + folder.log(name) + ":\n" + logTail(name));
            }
        }
        obstacle = nodes.entrySet().stream()
                .map(node -> obstacle(node.getValue()).map(why -> node.getKey() + ": " + why))
                .flatMap(Optional::stream)
                .findFirst()
                .orElse("");
        boolean stopped = last != null && last.timeStopped() != null;
        if (foundingOffset != null
                && stopped
                && Objects.requireNonNull(last).logTime().equals(Instant.EPOCH)) {
            confirm(Instant.now().plus(foundingOffset));
        }
        stoppedSinceMs = stopped ? Math.min(stoppedSinceMs, Loops.nowMs()) : Long.MAX_VALUE;
        if (Loops.nowMs() - stoppedSinceMs > STOPPED_LIMIT_MS) {
            throw Failure.unknown("the nodes run, but take no events. " + obstacle);
        }
        return obstacle.isEmpty();
    }

    private void confirm(Instant now) {
        try {
            nodes.values().iterator().next().command(new Command.ConfirmTime(now), JsonNode.class);
        } catch (ApiException notYet) {
            // The next look tries again, and a stop that lasts is reported with its cause.
        }
    }

    private Optional<String> obstacle(ClusterApi node) {
        last = null;
        try {
            last = node.get("/v1/status?partial=true", Status.class);
            Optional<String> obstacle = obstacle(last);
            if (obstacle.isEmpty()) {
                node.get("/readyz", JsonNode.class);
            }
            return obstacle;
        } catch (ApiException e) {
            if (e.status() == 401) {
                throw e; // Waiting would not help.
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private Optional<String> obstacle(Status status) {
        if (!status.waiting().isEmpty()) {
            return Optional.of(status.waiting().get(0).advice());
        }
        if (status.timeStopped() != null) {
            return Optional.of(status.timeStopped());
        }
        if (status.degraded() != null) {
            return Optional.of(status.degraded());
        }
        if (!status.caughtUp()) {
            return Optional.of("some replicas have not caught up");
        }
        if (status.nodes().stream().anyMatch(node -> !node.up() && nodes.containsKey(node.name()))) {
            return Optional.of("control has not heard from every node");
        }
        if (status.nodes().stream()
                .flatMap(node -> node.idleVersions().stream())
                .anyMatch(idle -> idle.cause() == null)) {
            return Optional.of("a job's workers have not started");
        }
        return status.versions().stream().anyMatch(version -> version.state() == Status.VersionState.ACTIVE)
                ? Optional.empty()
                : Optional.of("no version is active yet");
    }

    private String logTail(String name) {
        try (RandomAccessFile log = new RandomAccessFile(folder.log(name).toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
            log.seek(log.length() - tail.length);
            log.readFully(tail);
            List<String> lines =
                    new String(tail, UTF_8).replace("\t", "    ").lines().toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
        } catch (IOException e) {
            return "(cannot be read: " + e.getMessage() + ")";
        }
    }
}
