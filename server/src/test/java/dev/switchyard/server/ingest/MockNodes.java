package dev.switchyard.server.ingest;

import dev.switchyard.client.ClientBuilder;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.server.overload.Pressure;
import dev.switchyard.server.overload.PressureGauge;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.transport.FreePorts;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes' real ingest on loopback, over scripted replicas and one shared memory of identities. */
final class MockNodes implements AutoCloseable {
    static final String TOKEN = "ingest-token";
    static final String READER_TOKEN = "reader-token";
    static final int PARTITIONS = 6;
    static final long LOG_TIME_S = 1_800_000_000;
    static final Instant NOW = Instant.ofEpochSecond(LOG_TIME_S);

    final List<Node> nodes = new ArrayList<>();
    final Set<List<String>> accepted = ConcurrentHashMap.newKeySet();
    volatile boolean revoked;
    volatile boolean inTouch = true;

    volatile Timeline timeline = Timeline.EMPTY.withTick(LOG_TIME_S);
    final MockLists lists;

    private final Path folder;
    private final Charter charter;
    private final Network network = new Network(2);
    private final List<Member> members = new CopyOnWriteArrayList<>();
    final Settings settings = Settings.of(List.of(60L), 900, 300, 2, PARTITIONS).withSpread(Math.min(4, PARTITIONS));

    final class Node {
        final RpcServer clientPort =
                new RpcServer(network.loops(), token -> this.ingest.admits(token), Ingest.MAX_REQUEST_BYTES, null);
        final RpcServer peerPort = new RpcServer(network.loops(), "peer"::equals, Ingest.MAX_REQUEST_BYTES, null);
        final Rpc peers = new RpcClient(network.loops(), "peer", null);
        final AtomicInteger runs = new AtomicInteger();
        volatile PartitionIngress ingress = this::judge;
        volatile int leader;
        final AtomicInteger term = new AtomicInteger(1);
        Member self;
        LeaderCaller caller;
        Ingest ingest;

        CompletableFuture<Verdicts> judge(int partition, Bytes events) {
            if (nodes.get(leader) != this) {
                return CompletableFuture.completedFuture(Verdicts.of(Outcome.NOT_LEADER));
            }
            Encoder codes = new Encoder();
            for (EventReader event = new EventReader(events); event.next(); ) {
                Verdict verdict = verdict(partition, event);
                lists.note(partition, verdict, event);
                codes.putByte(verdict.code());
            }
            return CompletableFuture.completedFuture(
                    new Verdicts(Outcome.JUDGED, LOG_TIME_S, codes.bytes().copy()));
        }

        List<ReplicaStatus> statuses() {
            String name = members.get(leader).name();
            return groups().map(group -> new ReplicaStatus(
                            group, name.equals(self.name()), name, term.get(), 0, names(), List.of(), true, false))
                    .toList();
        }

        void kill() {
            clientPort.close();
            peerPort.close();
        }

        private void stop() {
            kill();
            ingest.close();
            caller.close();
            peers.close();
        }
    }

    MockNodes(Path folder) throws IOException {
        this.folder = folder;
        lists = new MockLists(folder, PARTITIONS);
        while (nodes.size() < 3) {
            bind();
        }
        charter = new Charter(
                1, "test", "peer", 1, 2, "", settings, Retention.defaults(settings), false, List.copyOf(members));
        nodes.forEach(this::start);
    }

    private void start(Node node) {
        NodeConfig config = new NodeConfig(
                charter,
                node.self,
                "127.0.0.1",
                List.of(),
                folder.resolve(node.self.name()),
                false,
                null,
                Duration.ZERO);
        node.caller = new LeaderCaller(node.peers, config);
        node.ingest = new Ingest(
                config,
                network.loops().next(),
                node.peers,
                node.caller.leaders(),
                link(),
                node::statuses,
                new Refusals(config, node.peers, node.caller, link(), lists),
                new Turnstile(64 << 20, () -> Pressure.NONE),
                new PressureGauge(() -> false, () -> false, () -> false, () -> 0),
                (p, events) -> {
                    node.runs.incrementAndGet();
                    return node.ingress.submit(p, events);
                },
                node::judge,
                node::judge);
        node.ingest.serve(node.clientPort, node.peerPort);
    }

    /** On the same disks, with empty logs. */
    MockNodes restartAll() throws IOException {
        close();
        return new MockNodes(folder);
    }

    Path diskOf(int node) {
        return folder.resolve(nodes.get(node).self.name());
    }

    ClientBuilder client() {
        return SwitchyardClient.builder()
                .url("http://127.0.0.1:" + members.get(2).port() + "/")
                .token(TOKEN);
    }

    /** Only these nodes learn of the election: the others go on believing what they did. */
    void elect(int leader, int... told) {
        for (int node : told) {
            nodes.get(node).leader = leader;
            nodes.get(node).term.incrementAndGet();
            nodes.get(node).ingest.leaderChanged();
        }
    }

    int partitionOf(EventReader event) {
        return settings.partitioner().log(event);
    }

    @Override
    public void close() {
        nodes.forEach(Node::stop);
        network.close();
    }

    private Verdict verdict(int partition, EventReader event) {
        if (!event.isValid() || partitionOf(event) != partition) {
            return Verdict.INVALID;
        }
        if (event.timeS() < LOG_TIME_S - settings.latenessS()) {
            return Verdict.TOO_LATE;
        }
        if (event.timeS() > LOG_TIME_S + settings.maxFutureS()) {
            return Verdict.TOO_EARLY;
        }
        return accepted.add(List.of(event.tenant(), event.meter(), event.source(), event.id()))
                ? Verdict.ACCEPTED
                : Verdict.DUPLICATE;
    }

    private void bind() {
        Node node = listening("node-" + nodes.size());
        members.add(node.self);
        nodes.add(node);
    }

    private Node listening(String name) {
        Node node = new Node();
        int port = FreePorts.take(Member.PORTS).orElseThrow();
        try {
            node.clientPort.listen("127.0.0.1", port + 1);
            node.peerPort.listen("127.0.0.1", port + 2);
            node.self = new Member(name, "127.0.0.1", port, null);
            return node;
        } catch (IOException taken) {
            node.kill();
            node.peers.close();
            return listening(name);
        }
    }

    private static Stream<GroupId> groups() {
        return IntStream.range(GroupId.CONTROL.value(), PARTITIONS).mapToObj(GroupId::new);
    }

    private List<String> names() {
        return members.stream().map(Member::name).toList();
    }

    private ClusterLink link() {
        return (ClusterLink) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterLink.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "members" ->
                        members.stream()
                                .sorted(Comparator.comparing(Member::name))
                                .toList();
                    case "timeline" -> timeline;
                    case "placement" -> groups().collect(Collectors.toMap(group -> group, group -> names()));
                    case "onChange" -> null;
                    case "isInTouch" -> inTouch;
                    case "authenticate" -> grant((String) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private Grant grant(String token) {
        if (token.equals(READER_TOKEN)) {
            return new Grant("reader", Grant.Role.READ, null);
        }
        return token.equals(TOKEN) && !revoked ? new Grant("ingest", Grant.Role.INGEST, null) : null;
    }
}
