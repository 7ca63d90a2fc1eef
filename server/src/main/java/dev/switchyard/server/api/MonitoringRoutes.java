package dev.switchyard.server.api;

import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.metrics.NodeMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** For process supervisors, load balancers and Prometheus. */
final class MonitoringRoutes {
    /** Longer than an election, so that one does not take every node out of a load balancer. */
    private static final Duration MAX_SILENCE = Duration.ofSeconds(5);

    private static final Duration SCRAPE_PATIENCE = Duration.ofSeconds(3);

    private final HttpApi.Services node;
    private final BooleanSupplier warmingUp;
    private final Executor renderers;
    private final CatchingUp catchingUp;
    private volatile Tick lastTick = new Tick(0, 0);

    private record Tick(long logTimeS, long seenAtNs) {}

    MonitoringRoutes(HttpApi.Services node, BooleanSupplier warmingUp, Executor renderers) {
        this.warmingUp = warmingUp;
        this.node = node;
        this.renderers = renderers;
        catchingUp = new CatchingUp(node.name(), node.control()::status);
        node.metrics().name(node.name());
        node.link().onChange(this::noteTick);
        noteTick();
    }

    List<Route> routes() {
        Response alive = Response.json(Map.of("status", "alive"));
        return List.of(
                Route.get("/healthz", Access.PUBLIC, request -> CompletableFuture.completedFuture(alive)),
                Route.get("/readyz", Access.PUBLIC, request -> CompletableFuture.completedFuture(forBalancers())),
                Route.get("/startupz", Access.PUBLIC, request -> startup()),
                Route.get("/metrics", Access.READ_ALL, request -> metrics()));
    }

    private synchronized void noteTick() {
        long logTimeS = node.link().timeline().timeS();
        if (logTimeS > lastTick.logTimeS()) {
            lastTick = new Tick(logTimeS, System.nanoTime());
        }
    }

    /** A node that stalls or is cold still serves whoever comes, but its senders would do better elsewhere. */
    private Response forBalancers() {
        Response ready = readiness();
        if (node.link().isSaidToStall()) {
            throw new Problem(503, "this node keeps stalling, so others will answer sooner; see `switchyard status`");
        }
        if (warmingUp.getAsBoolean()) {
            throw new Problem(503, "this node is warming up, so others will answer sooner");
        }
        return ready;
    }

    private Response readiness() {
        Tick tick = lastTick;
        ClockTrouble trouble = node.link().clockTrouble();
        if ((trouble != null && trouble.stopped())
                || tick.logTimeS() == 0
                || System.nanoTime() - tick.seenAtNs() > MAX_SILENCE.toNanos()) {
            throw new Problem(
                    503,
                    trouble != null
                            ? trouble.message()
                            : "log time is not advancing on this node: "
                                    + Objects.requireNonNullElse(
                                            node.link().whyRefused(), "it cannot reach a control leader"));
        }
        return Response.json(
                trouble == null ? Map.of("status", "ready") : Map.of("status", "ready", "warning", trouble.message()));
    }

    private CompletableFuture<Response> startup() {
        Response ready = readiness();
        return catchingUp.whatIsLeft().thenApply(left -> {
            if (left.isPresent()) {
                throw new Problem(503, left.get());
            }
            return ready;
        });
    }

    /** The node's own metrics matter most when the cluster does not answer, so neither part is required. */
    private CompletableFuture<Response> metrics() {
        return ifAnswered(node.control().status())
                .thenCombineAsync(
                        ifAnswered(node.ledger().summary()),
                        (status, ledger) -> Response.of(
                                200, NodeMetrics.CONTENT_TYPE, node.metrics().scrape(status, ledger)),
                        renderers);
    }

    private static <T> CompletableFuture<Optional<T>> ifAnswered(CompletableFuture<T> call) {
        return call.thenApply(Optional::of)
                .exceptionally(failure -> Optional.empty())
                .completeOnTimeout(Optional.empty(), SCRAPE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }
}
