package dev.switchyard.server.api;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.api.events.EventsRoute;
import dev.switchyard.server.api.events.GatewayWarmUp;
import dev.switchyard.server.api.events.NodeNames;
import dev.switchyard.server.api.events.Sampler;
import dev.switchyard.server.api.reads.FeedCursors;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.api.reads.UsageRoute;
import dev.switchyard.server.api.reads.WindowRoutes;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.ControlClient;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.HttpPort;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.http.RouteTable;
import dev.switchyard.server.http.SenderLoops;
import dev.switchyard.server.http.StaticRoutes;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.ingest.InvalidEvents;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.BusyCores;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.ConnectionLimit;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's HTTP interface: ingest, reads, commands, metrics and the console. */
public final class HttpApi implements AutoCloseable {
    // Apart from the renderers, so that reads go on while ingest is overloaded. A connection queues at most one task.
    private final ExecutorService decoders = Pools.start("http-decode");
    private final List<Route> routes = new ArrayList<>();
    private final Sampler sampler = new Sampler();
    private final GatewayWarmUp warmUp = new GatewayWarmUp();
    private final HttpPort port;

    /** The parts of a node that the API speaks for. */
    public record Services(
            String name,
            Settings settings,
            ClusterLink link,
            LedgerClient ledger,
            RowReads reads,
            FeedCursors cursors,
            Gateway gateway,
            Turnstile turnstile,
            InvalidEvents invalid,
            ControlClient control,
            Function<Command, CompletableFuture<Void>> keyCheck,
            NodeMetrics metrics,
            MemoryBudget memory) {}

    /**
     * @param tls null for plain HTTP
     * @param moreRoutes those that other packages serve
     */
    public HttpApi(SenderLoops loops, @Nullable SslContext tls, Services node, List<Route> moreRoutes) {
        this(loops, tls, node, moreRoutes, HttpLimits.defaults());
    }

    HttpApi(SenderLoops loops, @Nullable SslContext tls, Services node, List<Route> moreRoutes, HttpLimits limits) {
        Readers renderers = node.reads().renderers();
        routes.add(sampler.around(new EventsRoute(
                        node.settings(),
                        node.gateway(),
                        node.turnstile(),
                        new BusyCores(node.link()::isSaidToStall),
                        node.invalid(),
                        node.metrics(),
                        new NodeNames(node.link()::members),
                        node.memory(),
                        limits,
                        decoders)
                .route()));
        routes.add(new UndecodableRoute(node).route());
        routes.addAll(new WindowRoutes(node.ledger(), node.settings(), renderers, node.reads()).routes());
        routes.addAll(new UsageRoute(node.settings(), node.ledger(), node.reads(), node.link()::timeline).routes());
        routes.addAll(new LedgerRoutes(node.ledger(), node.link(), node.cursors(), renderers.prompt()).routes());
        KnownTenants tenants = new KnownTenants(
                node.ledger(), node.settings(), () -> node.link().timeline().timeS());
        routes.addAll(new ControlRoutes(node.control(), tenants, node.keyCheck(), renderers.prompt()).routes());
        routes.addAll(new MonitoringRoutes(node, warmUp::isRunning, renderers.prompt()).routes());
        routes.addAll(
                new DestinationRoutes(node.control()::status, node.link()::timeline, renderers.prompt()).routes());
        routes.addAll(StaticRoutes.routes());
        routes.addAll(moreRoutes);
        port = new HttpPort(
                loops,
                tls,
                new RouteTable(routes, node.link()),
                limits,
                node.reads().room(),
                node.metrics());
    }

    /** Returns the port, which is chosen freely if it is given as 0. */
    public int listen(String host, int portNumber, ConnectionLimit shared) {
        return port.listen(host, portNumber, shared);
    }

    /** For the peer port. */
    public Sampler sampler() {
        return sampler;
    }

    public GatewayWarmUp warmUp() {
        return warmUp;
    }

    List<Route> routes() {
        return List.copyOf(routes);
    }

    @Override
    public void close() {
        warmUp.close();
        port.close();
        decoders.shutdownNow();
    }
}
