package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.Grid;
import dev.switchyard.routing.GridRoute;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.RpcCarrier;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.TokenCheck;
import dev.switchyard.server.inbox.Deliveries;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.server.overload.ClientTurns;
import dev.switchyard.server.overload.PressureGauge;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.runtime.Loop;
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
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's way in for events: its gateway, and its side of the protocol that clients and other gateways speak. */
public final class Ingest implements AutoCloseable {
    /** For the client port. A router's requests stay well below it. */
    public static final int MAX_REQUEST_BYTES = 8 << 20;

    /** A new leader is told of at once. This is for the rest: members, splits, and groups that have no leader. */
    private static final long LOOK_MS = 250;
    /** Long enough to outlast an election, and short enough for an HTTP client to wait. */
    private static final Duration GATEWAY_PATIENCE = Duration.ofSeconds(5);

    private static final long MAX_GATEWAY_BYTES = 256L << 20;

    private final ScheduledExecutorService loop = Loops.start("ingest");
    private final Settings settings;
    private final ClusterLink link;
    private final TokenCheck tokens;
    private final LeaderScout scout;
    private final Submissions submissions;
    private final PartitionIngress local;
    private final PartitionIngress fromClients;
    private final PartitionIngress localBackfill;
    private final PartitionIngress backfillFromClients;
    private final PartitionIngress localLateBill;
    private final String name;
    private final GridRoute route;
    private final Relay relay;
    private final Relay backfillRelay;
    private final Relay clientRelay;
    private final Relay clientBackfillRelay;
    private final EventRouter toLeaders;
    private final EventRouter backfillToLeaders;
    private final EventRouter lateBillToLeaders;
    private final Refusals refusals;
    private final Relay.Host relayHost;
    private final Rpc peers;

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
        tokens = new TokenCheck(link, Loop::nowMs);
        settings = config.charter().settings();
        scout = new LeaderScout(config, link, replicas);
        this.refusals = refusals;

        submissions = new Submissions(settings.partitions(), loop, gauge::isStrained)
                .tellingWaitsWhile(() -> link.timeline().routing().clusterVersion() >= ClusterVersion.THIRD);
        ClientCheck clientCheck = new ClientCheck();
        local = refusals.around(ingress);
        fromClients = new ClientTurns(
                turnstile,
                refusals.around((partition, events) -> clientCheck.submit(ingress, partition, events)),
                routing);
        localBackfill = refusals.aroundBackfill(backfill);
        backfillFromClients = new ClientTurns(
                turnstile,
                refusals.aroundBackfill((partition, events) -> clientCheck.submit(backfill, partition, events)),
                routing);
        String self = config.self().peerAddress();
        RoutingPolicy policy = RoutingPolicy.forGateway(
                GATEWAY_PATIENCE,
                Math.min(MAX_GATEWAY_BYTES, Runtime.getRuntime().maxMemory() / 16));
        name = config.self().name();
        route = new GridRoute(leaders, scout::leads, Loops::nowMs);
        IntFunction<Carrier> calling = method -> new RpcCarrier(peers, method).telling(gauge::heard);
        Relay.Host host = new Relay.Host(self, leaders, () -> new Grid(logs()), policy.maxBytes(), routing);
        relayHost = host;
        this.peers = peers;
        relay = new Relay(host, local, calling.apply(IngestProtocol.SUBMIT));
        backfillRelay = new Relay(host, localBackfill, calling.apply(IngestProtocol.BACKFILL));
        clientRelay = new Relay(host, fromClients, calling.apply(IngestProtocol.CLIENT_SUBMIT));
        clientBackfillRelay = new Relay(host, backfillFromClients, calling.apply(IngestProtocol.CLIENT_BACKFILL));
        Packing packing = new Packing(() -> link.timeline().routing().clusterVersion(), () -> PeerTraffic.isDear(link));
        Carrier events = route.carrier(
                carrier(self, local, packing.around(calling.apply(IngestProtocol.SUBMIT))),
                packing.around(carrier(self, relay, calling.apply(IngestProtocol.RELAY))));
        toLeaders = new EventRouter(settings.partitioner(), route, events, policy, routing);
        Carrier backfills = route.carrier(
                carrier(self, localBackfill, calling.apply(IngestProtocol.BACKFILL)),
                carrier(self, backfillRelay, calling.apply(IngestProtocol.RELAY_BACKFILL)));
        backfillToLeaders = new EventRouter(settings.partitioner(), route, backfills, policy, routing);
        localLateBill = lateBill;
        Carrier lateBills = carrier(self, localLateBill, new RpcCarrier(peers, IngestProtocol.BILL_LATE));
        lateBillToLeaders = new EventRouter(settings.partitioner(), leaders, lateBills, policy, routing);
    }

    /** Starts answering. The client port must admit only what {@link #admits} does. */
    public void serve(RpcRegistry clientPort, RpcRegistry peerPort) {
        serve(clientPort, Member::clientAddress, fromClients);
        serve(peerPort, Member::peerAddress, local);
        peerPort.register(IngestProtocol.RELAY, submissions.reusingArrays(relay));
        peerPort.register(IngestProtocol.RELAY_BACKFILL, request -> submissions.submit(backfillRelay, request));
        clientPort.register(IngestProtocol.RELAY, submissions.reusingArrays(clientRelay));
        clientPort.register(IngestProtocol.RELAY_BACKFILL, request -> submissions.submit(clientBackfillRelay, request));
        peerPort.register(IngestProtocol.CLIENT_SUBMIT, submissions.reusingArrays(fromClients));
        peerPort.register(IngestProtocol.CLIENT_BACKFILL, request -> submissions.submit(backfillFromClients, request));
        clientPort.register(IngestProtocol.BACKFILL, request -> submissions.submit(backfillFromClients, request));
        peerPort.register(IngestProtocol.BACKFILL, request -> submissions.submit(localBackfill, request));
        peerPort.register(IngestProtocol.BILL_LATE, request -> submissions.submit(localLateBill, request));
        refusals.serve(peerPort);
        look(); // Before any event, which would otherwise call every leader.
        loop.scheduleWithFixedDelay(this::look, LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
    }

    /** Starts taking what inboxes deliver to the logs here, and returns the way for this node's own inboxes. */
    public Deliveries.Line serveDeliveries(RpcRegistry peerPort, PartitionIngress homes) {
        String self = relayHost.address();
        Carrier toLeader = carrier(self, homes, new RpcCarrier(peers, IngestProtocol.DELIVER));
        Relay passing = Relay.forDeliveries(relayHost, toLeader);
        peerPort.register(IngestProtocol.DELIVER, submissions.reusingArrays(homes));
        peerPort.register(IngestProtocol.RELAY_DELIVERY, submissions.reusingArrays(passing, Relay.DELIVERIES_HOLD_MS));
        return new Deliveries.Line(
                route,
                route.carrier(toLeader, carrier(self, passing, new RpcCarrier(peers, IngestProtocol.RELAY_DELIVERY))));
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
        String doubt = tokens.doubt(grant);
        if (doubt != null) {
            throw new RpcException(RpcException.Kind.UNREACHABLE, doubt);
        }
        return grant != null && grant.allows(Grant.Role.INGEST);
    }

    public Gateway gateway() {
        return new Gateway() {
            @Override
            public CompletableFuture<BatchResult> submit(Bytes events, int count, @Nullable PieceTable pieces) {
                return toLeaders.submit(events, count, Map.of(), pieces);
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
        return routers().stream().mapToLong(EventRouter::heldBytes).sum()
                + Stream.of(relay, backfillRelay, clientRelay, clientBackfillRelay)
                        .mapToLong(Relay::heldBytes)
                        .sum();
    }

    @Override
    public void close() {
        routers().forEach(EventRouter::close);
        loop.shutdownNow();
        refusals.close();
    }

    private List<EventRouter> routers() {
        return List.of(lateBillToLeaders, backfillToLeaders, toLeaders);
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
        // By rank and not by a hash, so that every relay has as many gateways.
        int column = link.members().stream().map(Member::name).toList().indexOf(name);
        route.use(scout.hasGrid() ? new Grid(logs) : null, column < 0 ? name.hashCode() : column);
    }
}
