package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.RpcCarrier;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.TokenDoubt;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.server.overload.ClientTurns;
import dev.switchyard.server.overload.PressureGauge;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** A node's way in for events: its gateway, and its side of the protocol that clients and other gateways speak. */
public final class Ingest implements AutoCloseable {
    /** For the client port. A router's requests stay well below it. */
    public static final int MAX_REQUEST_BYTES = 8 << 20;

    /** A new leader is told of at once. This is for the rest: members, splits, and groups that have no leader. */
    private static final long LOOK_MS = 250;
    /** Long enough to outlast an election, and short enough for an HTTP client to wait. */
    private static final Duration GATEWAY_PATIENCE = Duration.ofSeconds(5);

    private static final long MAX_GATEWAY_BYTES = 256L << 20;
    /** In a larger cluster, a gateway sends through a {@link Relay}. */
    private static final int MOST_DIRECT_NODES = Integer.getInteger("switchyard.mostDirectNodes", 128);

    private final ScheduledExecutorService loop = Loops.start("ingest");
    private final Settings settings;
    private final ClusterLink link;
    private final LeaderScout scout;
    private final Submissions submissions;
    private final PartitionIngress local;
    private final PartitionIngress fromClients;
    private final PartitionIngress localBackfill;
    private final PartitionIngress backfillFromClients;
    private final PartitionIngress localLateBill;
    private final Relay relay;
    private final EventRouter toLeaders;
    private final EventRouter toRelays;
    private final EventRouter backfillToLeaders;
    private final EventRouter lateBillToLeaders;
    private final Refusals refusals;
    private volatile boolean large;

    /**
     * @param routing the event loop that sends events on, best that of the sockets of {@code peers}
     * @param replicas the status of each replica on this node
     * @param backfill as {@code ingress}, but it backfills what is too late
     * @param lateBill as {@code backfill}, for events of the late list
     */
    public Ingest(
            NodeConfig config,
            ScheduledExecutorService routing,
            Rpc peers,
            Leaders leaders,
            ClusterLink link,
            Supplier<List<ReplicaStatus>> replicas,
            Refusals refusals,
            Turnstile turnstile,
            PressureGauge gauge,
            PartitionIngress ingress,
            PartitionIngress backfill,
            PartitionIngress lateBill) {
        this.link = link;
        settings = config.charter().settings();
        scout = new LeaderScout(config, link, replicas);
        this.refusals = refusals;

        submissions = new Submissions(settings.partitions(), loop, gauge::isStrained);
        local = refusals.around(ingress);
        fromClients = new ClientTurns(
                turnstile,
                refusals.around((partition, events) -> ClientCheck.submit(ingress, partition, events)),
                routing);
        localBackfill = refusals.aroundBackfill(backfill);
        backfillFromClients = new ClientTurns(
                turnstile,
                refusals.aroundBackfill((partition, events) -> ClientCheck.submit(backfill, partition, events)),
                routing);
        String self = config.self().peerAddress();
        RoutingPolicy policy = RoutingPolicy.forGateway(
                GATEWAY_PATIENCE,
                Math.min(MAX_GATEWAY_BYTES, Runtime.getRuntime().maxMemory() / 16));
        toLeaders = new EventRouter(
                settings.partitioner(),
                leaders,
                carrier(self, local, new RpcCarrier(peers).telling(gauge::heard)),
                policy,
                routing);
        Carrier backfills =
                carrier(self, localBackfill, new RpcCarrier(peers, IngestProtocol.BACKFILL).telling(gauge::heard));
        backfillToLeaders = new EventRouter(settings.partitioner(), leaders, backfills, policy, routing);
        localLateBill = lateBill;
        Carrier lateBills = carrier(self, localLateBill, new RpcCarrier(peers, IngestProtocol.BILL_LATE));
        lateBillToLeaders = new EventRouter(settings.partitioner(), leaders, lateBills, policy, routing);
        relay = new Relay(toLeaders, routing);
        toRelays = new EventRouter(
                settings.partitioner(),
                new RelayChoice(self, this::logs, leaders, Loops::nowMs),
                carrier(self, relay, new RpcCarrier(peers, IngestProtocol.RELAY)),
                policy,
                routing);
    }

    /** Starts answering. The client port must admit only what {@link #admits} does. */
    public void serve(RpcRegistry clientPort, RpcRegistry peerPort) {
        serve(clientPort, Member::clientAddress, fromClients);
        serve(peerPort, Member::peerAddress, local);
        peerPort.register(IngestProtocol.RELAY, request -> submissions.submit(relay, request));
        clientPort.register(IngestProtocol.BACKFILL, request -> submissions.submit(backfillFromClients, request));
        peerPort.register(IngestProtocol.BACKFILL, request -> submissions.submit(localBackfill, request));
        peerPort.register(IngestProtocol.BILL_LATE, request -> submissions.submit(localLateBill, request));
        refusals.serve(peerPort);
        loop.scheduleWithFixedDelay(this::look, 0, LOOK_MS, TimeUnit.MILLISECONDS);
    }

    /** See {@link EventRouter#giveUpSoonWhen}. */
    public void giveUpSoonWhen(BooleanSupplier isCutOff) {
        routers().forEach(router -> router.giveUpSoonWhen(isCutOff));
    }

    /** Has this node's watchers told soon. */
    public void leaderChanged() {
        loop.execute(this::look);
    }

    /** Whether a token may use the client port. */
    public boolean admits(String token) {
        Grant grant = link.authenticate(token);
        if (grant == null && TokenDoubt.isIn(link)) {
            throw new RpcException(RpcException.Kind.UNREACHABLE, TokenDoubt.MESSAGE);
        }
        return grant != null && grant.allows(Grant.Role.INGEST);
    }

    public Gateway gateway() {
        return new Gateway() {
            @Override
            public CompletableFuture<BatchResult> submit(Bytes events, int count) {
                return (large ? toRelays : toLeaders).submit(events, count, Map.of());
            }

            @Override
            public CompletableFuture<BatchResult> backfill(Bytes events, int count) {
                return backfillToLeaders.submit(events, count, Map.of());
            }
        };
    }

    /** As {@link Gateway#backfill}, for events of the late list. */
    public CompletableFuture<BatchResult> billLate(Bytes events, int count) {
        return lateBillToLeaders.submit(events, count, Map.of());
    }

    public Refusals refusals() {
        return refusals;
    }

    /** The bytes of events that the gateway holds while they await verdicts. */
    public long gatewayBytes() {
        return routers().stream().mapToLong(EventRouter::heldBytes).sum();
    }

    @Override
    public void close() {
        routers().forEach(EventRouter::close);
        loop.shutdownNow();
        refusals.close();
    }

    private List<EventRouter> routers() {
        return List.of(lateBillToLeaders, backfillToLeaders, toRelays, toLeaders);
    }

    private Carrier carrier(String self, PartitionIngress here, Carrier elsewhere) {
        return (address, runs) -> address.equals(self) ? submissions.judge(here, runs) : elsewhere.carry(address, runs);
    }

    private void serve(RpcRegistry port, Function<Member, String> address, PartitionIngress ingress) {
        scout.serve(port, address);
        port.register(IngestProtocol.SUBMIT, submissions.reusingArrays(ingress));
        port.register(IngestProtocol.COLLECT, submissions::collect);
    }

    private int logs() {
        return link.timeline().routing().logs(settings);
    }

    private void look() {
        scout.look();
        int logs = logs();
        routers().forEach(router -> router.growTo(logs));
        large = link.members().size() > MOST_DIRECT_NODES;
    }
}
