package dev.switchyard.server.ingest;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.Answers;
import dev.switchyard.routing.Claim;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Layout;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.Run;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.server.overload.Pressure;
import dev.switchyard.server.overload.PressureGauge;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.transport.FreePorts;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Many nodes on loopback that accept every event, and count their calls. Each has one port, for clients and peers alike.
 * Node {@code n} leads log {@code n}, whose other replicas are the next two nodes.
 */
final class MockPeers implements AutoCloseable {
    final Set<Integer> called = ConcurrentHashMap.newKeySet();
    final Set<Integer> logsReached = ConcurrentHashMap.newKeySet();
    final AtomicInteger callsWithEvents = new AtomicInteger();

    private final Network network = new Network(2);
    private final Deque<Runnable> stops = new ArrayDeque<>(List.<Runnable>of(network::close));
    private final List<Integer> ports = new CopyOnWriteArrayList<>();
    private final Settings settings;

    MockPeers(int nodes) throws IOException {
        settings = Settings.of(List.of(60L), 900, 300, 2, nodes);
        while (ports.size() < nodes) {
            ports.add(listen(ports.size()));
        }
    }

    List<String> urls() {
        return ports.stream().map(port -> "http://127.0.0.1:" + (port - 1)).toList();
    }

    /** The real ingest of one more node, which holds no replica. */
    Ingest startNode(Path folder) throws IOException {
        List<Member> members = ports.stream()
                .map(port -> new Member("node-" + port, "127.0.0.1", port - 2, null))
                .toList();
        Charter charter =
                new Charter(1, "test", "peer", 1, 2, "", settings, Retention.defaults(settings), false, members);
        Member self =
                new Member("real", "127.0.0.1", FreePorts.take(Member.PORTS).orElseThrow(), null);
        NodeConfig config = new NodeConfig(charter, self, "127.0.0.1", List.of(), folder, false, null, Duration.ZERO);
        ClusterLink link = (ClusterLink) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterLink.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "members" -> members;
                    case "onChange" -> null;
                    case "timeline" -> Timeline.EMPTY.withTick(MockNodes.LOG_TIME_S);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        RpcClient rpc = new RpcClient(network.loops(), "peer", null);
        stops.push(rpc::close);
        LeaderCaller caller = new LeaderCaller(rpc, config);
        stops.push(caller::close);
        PartitionIngress none = (log, events) -> IngestFixture.answer(Verdicts.Outcome.NOT_LEADER);
        Ingest ingest = new Ingest(
                config,
                network.loops().next(),
                rpc,
                caller.leaders(),
                link,
                List::of,
                new Refusals(config, rpc, caller, link, new MockLists(folder, 0)),
                new Turnstile(64 << 20, () -> Pressure.NONE),
                new PressureGauge(() -> false, () -> false, () -> false, () -> 0),
                none,
                none,
                none);
        stops.push(ingest::close);
        ingest.serve((method, handler) -> {}, (method, handler) -> {});
        return ingest;
    }

    @Override
    public void close() {
        stops.forEach(Runnable::run);
    }

    private int listen(int node) throws IOException {
        RpcServer server = new RpcServer(network.loops(), token -> note(node), Ingest.MAX_REQUEST_BYTES, null);
        stops.push(server::close);
        server.register(
                IngestProtocol.LAYOUT,
                request -> CompletableFuture.completedFuture(
                        new Layout(settings.partitioner(), true, claims(0, settings.logs())).encode()));
        server.register(IngestProtocol.WATCH, request -> {
            Bytes report = Claim.encode(claims(node - 2, node + 1));
            boolean known = IngestProtocol.open(request).getFixed() == Claim.digest(report);
            return known ? new CompletableFuture<>() : CompletableFuture.completedFuture(report);
        });
        IntStream.of(
                        IngestProtocol.SUBMIT,
                        IngestProtocol.RELAY,
                        IngestProtocol.BACKFILL,
                        IngestProtocol.RELAY_BACKFILL)
                .forEach(method -> server.register(method, this::acceptAll));
        return server.listen("127.0.0.1", 0);
    }

    private boolean note(int node) {
        called.add(node);
        return true;
    }

    private List<Claim> claims(int fromLog, int toLog) {
        return IntStream.range(fromLog, toLog)
                .map(log -> Math.floorMod(log, settings.logs()))
                .mapToObj(log -> new Claim(
                        GroupId.partition(log),
                        1,
                        address(log),
                        List.of(address(log), address(log + 1), address(log + 2))))
                .toList();
    }

    private String address(int node) {
        return "127.0.0.1:" + ports.get(node % ports.size());
    }

    private CompletableFuture<Bytes> acceptAll(Bytes request) {
        callsWithEvents.incrementAndGet();
        List<Optional<Verdicts>> answers = new ArrayList<>();
        for (Run run : Run.decode(request)) {
            logsReached.add(run.partition());
            Encoder codes = new Encoder();
            for (EventReader event = new EventReader(run.events()); event.next(); ) {
                codes.putByte(Verdict.ACCEPTED.code());
            }
            answers.add(Optional.of(new Verdicts(
                    Verdicts.Outcome.JUDGED, MockNodes.LOG_TIME_S, codes.bytes().copy())));
        }
        return CompletableFuture.completedFuture(new Answers(answers, 0, false).encode());
    }
}
