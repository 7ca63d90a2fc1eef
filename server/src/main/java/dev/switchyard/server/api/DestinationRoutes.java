package dev.switchyard.server.api;

import dev.switchyard.client.api.Destinations;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.transport.Loops;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells senders and load balancers how to route by tenant. It asks control, so that this node need not watch every log. */
final class DestinationRoutes {
    /** However many senders ask, control is asked only this often. */
    private static final long KEPT_MS = 5_000;

    private record OfTenant(int bucket, List<String> nodes) {}

    private final Supplier<CompletableFuture<Status>> control;
    private final Supplier<Timeline> timeline;
    private final Executor renderers;
    private @Nullable CompletableFuture<Destinations> known;
    private long askedMs;

    DestinationRoutes(Supplier<CompletableFuture<Status>> control, Supplier<Timeline> timeline, Executor renderers) {
        this.timeline = timeline;
        this.control = control;
        this.renderers = renderers;
    }

    List<Route> routes() {
        return List.of(
                Route.get(
                        "/v1/destinations",
                        Access.INGEST,
                        request -> table().thenApplyAsync(Response::json, renderers)),
                Route.get("/v1/tenants/{tenant}/destination", Access.INGEST, request -> {
                    int bucket = Partitioner.bucket(request.text("tenant"));
                    return table().thenApply(table -> Response.json(new OfTenant(bucket, table.nodesOf(bucket))));
                }));
    }

    private synchronized CompletableFuture<Destinations> table() {
        if (known == null || (known.isDone() && Loops.nowMs() - askedMs >= KEPT_MS)) {
            askedMs = Loops.nowMs();
            known = control.get().thenApplyAsync(this::tableOf, renderers);
        }
        return known;
    }

    /** For a log without a leader, it names the replicas, of which one will be the next. */
    private Destinations tableOf(Status status) {
        Map<String, String> addresses = new HashMap<>();
        status.nodes().forEach(node -> addresses.put(node.name(), node.host() + ":" + node.port()));
        Map<Integer, List<String>> nodesOfLog = new HashMap<>();
        for (Status.Group group : status.groups()) {
            if (group.group().isPartition()) {
                Stream<String> names = group.leader() != null
                        ? Stream.of(group.leader())
                        : group.replicas().stream().map(Status.ReplicaHealth::node);
                nodesOfLog.put(
                        group.group().value(),
                        names.map(addresses::get).filter(Objects::nonNull).toList());
            }
        }
        return Destinations.of(
                status.settings()
                        .partitioner()
                        .withLogs(nodesOfLog.size())
                        .with(timeline.get().routing().widths()),
                log -> nodesOfLog.getOrDefault(log, List.of()));
    }
}
