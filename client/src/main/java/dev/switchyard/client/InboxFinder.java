package dev.switchyard.client;

import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.StoreProtocol;
import dev.switchyard.routing.StoreProtocol.Node;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps asking which nodes can store, since nodes come and go, and an upgrade brings the first. It stays with a node that answers. */
final class InboxFinder {
    private static final Logger LOG = LoggerFactory.getLogger(InboxFinder.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final long ASK_EVERY_MS = 10_000;
    private static final long RETRY_MS = 500;

    private final Rpc rpc;
    private final List<String> seeds;
    private final @Nullable String zone;
    private final ScheduledExecutorService loop;
    private final Consumer<List<Node>> listener;
    private List<Node> nodes = List.of();
    private boolean warned;

    InboxFinder(
            Rpc rpc,
            List<String> seeds,
            @Nullable String zone,
            ScheduledExecutorService loop,
            Consumer<List<Node>> listener) {
        this.rpc = rpc;
        this.seeds = seeds;
        this.zone = zone;
        this.loop = loop;
        this.listener = listener;
    }

    /** Waits for one node's answer, so that even the first event can be stored. It then goes on until the loop ends. */
    void start() {
        ask(anyAddress()).join();
    }

    private CompletableFuture<Void> ask(String address) {
        return rpc.call(
                        address,
                        StoreProtocol.NODES,
                        TIMEOUT,
                        IngestProtocol.start().bytes())
                .thenAccept(reply -> heard(StoreProtocol.Nodes.decode(reply).nodes()))
                .handle((done, failure) -> {
                    String next = failure == null ? address : anyAddress();
                    loop.schedule(
                            TaskLoop.guarded(() -> ask(next)),
                            failure == null ? ASK_EVERY_MS : RETRY_MS,
                            TimeUnit.MILLISECONDS);
                    return null;
                });
    }

    private void heard(List<Node> told) {
        nodes = told;
        listener.accept(told);
        if (!warned && zone != null && !told.isEmpty() && told.stream().noneMatch(node -> zone.equals(node.zone()))) {
            warned = true;
            LOG.warn(
                    "No node is in the zone '{}', so this client uses all alike. The cluster's zones: {}",
                    zone,
                    told.stream()
                            .map(Node::zone)
                            .filter(Objects::nonNull)
                            .distinct()
                            .sorted()
                            .toList());
        }
    }

    private String anyAddress() {
        List<String> all =
                Stream.concat(seeds.stream(), nodes.stream().map(Node::address)).toList();
        return all.get(ThreadLocalRandom.current().nextInt(all.size()));
    }
}
