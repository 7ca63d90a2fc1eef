package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster in a new folder. It is stopped and deleted when closed, and when this process is interrupted. */
final class ScratchCluster implements AutoCloseable {
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);
    private static final int COMMAND_ATTEMPTS = 5;

    final LocalCluster nodes;
    private final Thread onExit = new Thread(this::remove, "stop-cluster");
    private final Consumer<String> notes;
    private volatile boolean keepFolder = true;
    private @Nullable ClusterApi api;

    ScratchCluster(Path parent, Consumer<String> notes) throws IOException {
        this(parent, notes, node -> List.of());
    }

    ScratchCluster(Path parent, Consumer<String> notes, Function<String, List<String>> javaOptions) throws IOException {
        this.notes = notes;
        nodes = LocalCluster.open(Files.createTempDirectory(Files.createDirectories(parent), "switchyard-"))
                .withJavaOptions(javaOptions);
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    static Path defaultParent() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    // Starts take turns with removal, or an interrupt could leave a node running.
    synchronized void up(ClusterSpec spec) {
        nodes.up(spec);
        api = new ClusterApi(nodes.endpoint());
    }

    synchronized void up(Launcher launcher, List<Object> options) throws IOException, InterruptedException {
        launcher.run(Stream.concat(Stream.of("up"), options.stream()).toArray());
        api = new ClusterApi(nodes.endpoint());
    }

    synchronized void restart(String node) {
        nodes.start(node);
    }

    ClusterApi api() {
        return Objects.requireNonNull(api);
    }

    /** Deploys the stock job with a scale. */
    void deploy(String version, BigDecimal scale) {
        run(new Command.Deploy(version, null, Map.of("scale", scale.toPlainString())));
    }

    /** Runs a command that makes an epoch, and returns when that is in effect, with its time. */
    Instant route(Command command) throws InterruptedException {
        Instant from = Instant.parse(run(command).path("effective_from").asText());
        Thread.sleep(Math.max(0, Duration.between(Instant.now(), from).toMillis()));
        return from;
    }

    /** A ramp may name a tenant that has yet to send. */
    JsonNode run(Command command) {
        for (int attempt = 1; ; attempt++) {
            try {
                return api().withTimeout(COMMAND_TIMEOUT)
                        .command(command, true, Outcome.class)
                        .reply();
            } catch (ApiException e) {
                if (!e.isTransient() || attempt == COMMAND_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    String leaderOf(GroupId wanted) {
        return api().get("/v1/status", Status.class).groups().stream()
                .filter(group -> group.group().equals(wanted))
                .map(Status.Group::leader)
                .filter(Objects::nonNull)
                .findAny()
                .orElseThrow(() -> Failure.unknown(wanted + " has no leader"));
    }

    /** Until this is called, closing leaves the folder, for its logs. */
    void succeeded() {
        keepFolder = false;
    }

    @Override
    public void close() {
        if (keepFolder) {
            nodes.down();
            notes.accept("The cluster is stopped. Its logs and data are in " + nodes.dir());
        } else {
            remove();
        }
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    private synchronized void remove() {
        if (!Files.exists(nodes.dir())) {
            return;
        }
        nodes.killAll();
        try {
            Folders.delete(nodes.dir());
        } catch (IOException e) {
            notes.accept("Could not delete " + nodes.dir() + ": " + e);
        }
    }
}
