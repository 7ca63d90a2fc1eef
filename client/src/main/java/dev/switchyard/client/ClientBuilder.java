package dev.switchyard.client;

import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Settings;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.GridRoute;
import dev.switchyard.routing.InboxRouter;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Layout;
import dev.switchyard.routing.LeaderDirectory;
import dev.switchyard.routing.Router;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.RpcCarrier;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.Tls;
import dev.switchyard.transport.detour.Detours;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link SwitchyardClient}. A URL and a token are required. */
public final class ClientBuilder {
    private static final int NETWORK_THREADS = 2;
    private static final Duration FOR_EVER = Duration.ofDays(36_500);

    private final Set<String> addresses = new LinkedHashSet<>();
    private String token = "";

    private @Nullable Path caFile;
    private boolean https;

    private long memoryBytes = defaultMemoryBytes(Runtime.getRuntime().maxMemory());
    private Duration giveUpAfter = Duration.ofMinutes(5);
    private Duration connectTimeout = Duration.ofSeconds(10);
    private boolean backfill;
    private boolean waitForStalledLogs = true;
    private boolean storedAcks;
    private @Nullable String zone;

    ClientBuilder() {}

    /**
     * A batch is held until its slowest partition answers. So memory that lasts for less than a failover, or than one slow
     * node's verdicts, holds back the events of every other node too. The most is two seconds of 2M events a second.
     */
    static long defaultMemoryBytes(long heapBytes) {
        return Math.max(64L << 20, Math.min(256L << 20, heapBytes / 8));
    }

    /** Adds a node by its HTTP URL or its HTTP {@code host:port}. One live node is enough to find the others. */
    public ClientBuilder url(String url) {
        addresses.add(Bootstrap.clientAddress(url));
        https |= url.strip().toLowerCase(Locale.ROOT).startsWith("https:");
        return this;
    }

    public ClientBuilder urls(Collection<String> nodeUrls) {
        nodeUrls.forEach(this::url);
        return this;
    }

    /** Takes the URLs, the token and the certificate authority at once. */
    public ClientBuilder endpoints(Endpoints endpoints) {
        endpoints.urls().forEach(node -> url(node.toString()));
        return token(endpoints.token()).ca(endpoints.caFile());
    }

    /** A token that may ingest. */
    public ClientBuilder token(String newToken) {
        token = newToken.strip();
        return this;
    }

    /** The cluster's {@code ca.pem}. With null, an {@code https} URL is checked against the JVM's trust store. */
    public ClientBuilder ca(@Nullable Path pemFile) {
        caFile = pemFile;
        return this;
    }

    /**
     * How many bytes of events may await their results before {@code send} blocks. The default is an eighth of the largest
     * heap, from 64 to 256 MiB.
     */
    public ClientBuilder memoryBytes(long bytes) {
        if (bytes <= 0) {
            throw new IllegalArgumentException("memoryBytes must be positive");
        }
        memoryBytes = bytes;
        return this;
    }

    /** How long an event is sent again before it is answered {@code UNKNOWN}. The default is 5 minutes. */
    public ClientBuilder giveUpAfter(Duration duration) {
        giveUpAfter = positive("giveUpAfter", duration);
        return this;
    }

    /**
     * By default, {@code send} blocks when memory is full. With false, the events of a log that has not answered for 5 seconds
     * end as {@code UNKNOWN} instead, so that other logs' events go on.
     */
    public ClientBuilder waitForStalledLogs(boolean enabled) {
        waitForStalledLogs = enabled;
        return this;
    }

    /** How long {@link #connect} tries. The default is 10 seconds. */
    public ClientBuilder connectTimeout(Duration duration) {
        connectTimeout = positive("connectTimeout", duration);
        return this;
    }

    /**
     * With true, an event that is too late for its window, and has never counted, is answered {@code ADJUSTED}: it is
     * billed as an adjustment. Events that are in time count as always.
     */
    public ClientBuilder backfill(boolean enabled) {
        backfill = enabled;
        return this;
    }

    /**
     * With true, an event may be answered {@code STORED} as soon as one node's inbox has it on two disks, so no slow log holds it up.
     * It counts exactly once, but the result does not say whether it was a duplicate, and of two events that differ and share an
     * identity, either may win. Events that no inbox takes get the usual verdicts, as do all those of a {@link #backfill} client.
     */
    public ClientBuilder storedAcks(boolean enabled) {
        storedAcks = enabled;
        return this;
    }

    /** With {@link #storedAcks}, the client prefers the nodes of this zone, unless they are clearly slower. */
    public ClientBuilder zone(@Nullable String name) {
        zone = name == null || name.isBlank() ? null : name.strip();
        return this;
    }

    /** Throws {@link SwitchyardException} if no node answers or the token is refused. */
    public SwitchyardClient connect() {
        if (addresses.isEmpty() || token.isEmpty()) {
            throw new IllegalStateException("give the client a node's URL and a token");
        }
        SslContext tls = https || caFile != null ? Tls.client(caFile) : null;
        Network network = new Network(NETWORK_THREADS);
        RpcClient probes = new RpcClient(network.loops(), token, tls);
        Detours detours = new Detours(probes, "");
        // A cluster that is too old for detours refuses them.
        detours.start(network.loops().next(), () -> true);
        Rpc rpc = detours.around(new RpcClient(network.loops(), token, tls));
        List<String> seeds = List.copyOf(addresses);
        LeaderDirectory directory = new LeaderDirectory(rpc, seeds);
        Runnable disconnect = () -> {
            directory.close();
            rpc.close();
            probes.close();
            network.close();
        };
        try {
            Layout layout = Bootstrap.layout(rpc, seeds, connectTimeout);
            directory.learn(layout);
            RoutingPolicy policy = RoutingPolicy.forClient(giveUpAfter);
            GridRoute route = new GridRoute(directory::leaderOrDenier, log -> false, Loops::nowMs);
            int column = ThreadLocalRandom.current().nextInt(Settings.MAX_PARTITIONS);
            route.use(layout.grid(), column);
            directory.onLayout(newer -> route.use(newer.grid(), column));
            Carrier carrier = route.carrier(
                    new RpcCarrier(rpc, backfill ? IngestProtocol.BACKFILL : IngestProtocol.SUBMIT, giveUpAfter),
                    new RpcCarrier(rpc, backfill ? IngestProtocol.RELAY_BACKFILL : IngestProtocol.RELAY, giveUpAfter));
            EventRouter router = new EventRouter(
                    layout.partitioner(),
                    route,
                    carrier,
                    policy,
                    network.loops().next());
            directory.onLayout(router::reconsider);
            MemoryBudget budget = new MemoryBudget(memoryBytes);
            if (!waitForStalledLogs) {
                router.shedStalledWhen(budget::isAwaited);
            }
            Router front = storedAcks && !backfill
                    ? storing(router, rpc, policy, network.loops().next())
                    : router;
            return new RoutingClient(front, budget, giveUpAfter, disconnect);
        } catch (RuntimeException e) {
            disconnect.run();
            throw e;
        }
    }

    private Router storing(EventRouter homes, Rpc rpc, RoutingPolicy policy, ScheduledExecutorService loop) {
        InboxRouter router = new InboxRouter(homes, rpc, policy, zone, loop);
        new InboxFinder(rpc, List.copyOf(addresses), zone, loop, router::learn).start();
        return router;
    }

    private static Duration positive(String what, Duration duration) {
        if (duration.compareTo(Duration.ofMillis(1)) < 0) {
            throw new IllegalArgumentException(what + " must be at least 1 ms");
        }
        return duration.compareTo(FOR_EVER) < 0 ? duration : FOR_EVER;
    }
}
