package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends an operator's calls to a node that can answer them. */
final class Operator {
    private static final String STATUS = "/v1/status?partial=true";
    /**
     * A node that has just lost control takes almost 5 s to fall back on its own copy of the status. An overloaded one
     * greets its newest connections first and closes them after as long, so waiting on is no better than a new try.
     */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);

    /** Longer than a node waits for a deployed version's workers. */
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(90);

    private final ClusterApi node;
    private final JsonNode status;
    private boolean hasCommanded;

    private Operator(ClusterApi node, JsonNode status) {
        this.node = node;
        this.status = status;
    }

    /**
     * Asks all nodes for their status, and takes the first that is in touch with control, or else any that answers. A
     * command is sent only once, and a frozen or cut-off node would leave its outcome unknown.
     *
     * @param tries how often to ask while the nodes stay silent
     */
    static Operator connect(List<ClusterApi> nodes, int tries) {
        long beganNs = System.nanoTime();
        try {
            return probe(nodes);
        } catch (Failure noAnswer) {
            if (tries == 1 || System.nanoTime() - beganNs < PROBE_TIMEOUT.toNanos()) {
                throw noAnswer;
            }
            return connect(nodes, tries - 1);
        }
    }

    private static Operator probe(List<ClusterApi> nodes) {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            CompletionService<Operator> probes = new ExecutorCompletionService<>(threads);
            nodes.forEach(node -> probes.submit(() -> new Operator(
                    node,
                    node.withPatience(Duration.ZERO).withTimeout(PROBE_TIMEOUT).get(STATUS, JsonNode.class))));
            return best(probes, nodes.size());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Failure.refused("interrupted");
        } finally {
            threads.shutdownNow();
        }
    }

    private static Operator best(CompletionService<Operator> probes, int count) throws InterruptedException {
        Operator degraded = null;
        Set<String> problems = new TreeSet<>();
        for (int i = 0; i < count; i++) {
            try {
                Operator candidate = probes.take().get();
                if (!candidate.status.hasNonNull("degraded")) {
                    return candidate;
                }
                degraded = candidate;
            } catch (ExecutionException e) {
                problems.add(String.valueOf(
                        Objects.requireNonNullElse(e.getCause(), e).getMessage()));
            }
        }
        if (degraded == null) {
            throw Failure.refused(explain(problems));
        }
        return degraded;
    }

    /** The JDK's own words for the two commonest mistakes do not say what to do. */
    private static String explain(Set<String> problems) {
        String text = String.join("\n  ", problems);
        if (text.contains("PKIX path")) {
            return text + "\nGive the cluster's ca.pem with --ca or SWITCHYARD_CA.";
        }
        return text.contains("received no bytes")
                ? text + "\nCheck that this is a node's first port, and that the URL has https if the cluster uses TLS."
                : text;
    }

    /** As of connecting, with every field that the node sent. */
    JsonNode statusJson() {
        return status;
    }

    /** Refuses if the token sees only the brief status. */
    Status status() {
        if (!seesAll()) {
            throw Failure.refused("this needs an operator's token, or one that reads all tenants");
        }
        return convert(status, Status.class);
    }

    /** As of connecting. */
    String logTime() {
        return status.path("log_time").asText();
    }

    boolean seesAll() {
        return status.has("nodes");
    }

    JsonNode get(String path) {
        return node.get(path, JsonNode.class);
    }

    /** For a read that costs the cluster too much to try again unasked. */
    <T> T getOnce(String path, Duration timeout, Class<T> type) {
        return node.withPatience(Duration.ZERO).withTimeout(timeout).get(path, type);
    }

    /** For a long call that is not a command. */
    JsonNode postOnce(String path, Duration timeout) {
        return node.withPatience(Duration.ZERO).withTimeout(timeout).post(path, Map.of(), JsonNode.class);
    }

    /** Says what it has seen, so that the command cannot undo a later one however long it is held up. */
    Outcome execute(Command command) {
        return execute(command, false);
    }

    /** @param allowUnseen whether a ramp may name tenants that have no usage */
    Outcome execute(Command command, boolean allowUnseen) {
        JsonNode seen = hasCommanded ? get(STATUS) : status;
        hasCommanded = true;
        return post(
                "/v1/commands"
                        + (seen.has("revision")
                                ? "?revision=" + seen.path("revision").asLong()
                                        + (allowUnseen ? "&allow_unseen=true" : "")
                                : ""),
                command);
    }

    Outcome post(String path, Command command) {
        return node.withTimeout(COMMAND_TIMEOUT).post(path, command, Outcome.class);
    }

    /** Returns the hash by which the cluster knows the jar. */
    String upload(byte[] jar) {
        return node.withTimeout(COMMAND_TIMEOUT)
                .send("POST", "/v1/jars", "application/java-archive", jar, Outcome.class)
                .reply()
                .path("sha256")
                .asText();
    }

    static <T> T convert(JsonNode json, Class<T> type) {
        return Json.MAPPER.convertValue(json, type);
    }
}
