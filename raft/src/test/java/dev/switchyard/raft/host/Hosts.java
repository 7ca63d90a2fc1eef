package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.testing.disk.FaultyDisk;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Replica hosts in one process, on real sockets and disks, with links that can be cut. */
final class Hosts implements AutoCloseable {
    private static final AtomicInteger GROUPS = new AtomicInteger();
    static final List<String> ABC = List.of("a", "b", "c");

    final GroupId group = newGroup();

    /** Names that resolve to another node's address. */
    final Map<String, String> misdirected = new ConcurrentHashMap<>();

    final Map<String, BooleanSupplier> unreachableWhile = new ConcurrentHashMap<>();
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    final Map<String, Long> freeBytes = new ConcurrentHashMap<>();
    private final Path root;
    private final Network network = new Network(2);
    private final Map<String, Node> running = new ConcurrentHashMap<>();
    private final Map<String, String> machineOfNode = new ConcurrentHashMap<>();
    private final Set<String> isolated = ConcurrentHashMap.newKeySet();
    /** Their first call for each node's remains gets no reply. */
    final Set<String> losingRemains = ConcurrentHashMap.newKeySet();

    private final Set<String> lostRemains = ConcurrentHashMap.newKeySet();
    private final Set<String> acksLostAt = ConcurrentHashMap.newKeySet();
    private final Set<String> deaf = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> delaysMs = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Void>> stalls = new ConcurrentHashMap<>();
    private final Set<String> mute = ConcurrentHashMap.newKeySet();
    final AtomicInteger votesAskedByTheDeaf = new AtomicInteger();
    private final Map<String, ListMachine.Hindrances> hindrances = new ConcurrentHashMap<>();
    private final Map<String, FaultyDisk> disks = new ConcurrentHashMap<>();
    private final List<String> acknowledged = new ArrayList<>();

    private boolean remembers;

    private record Node(
            RatisHost host, RpcServer server, RpcClient client, String address, Map<GroupId, ListMachine> machines) {}

    Hosts(Path root) {
        this.root = root;
    }

    /** Ratis names its JMX beans after the group, and tests share a JVM. */
    static GroupId newGroup() {
        return GroupId.partition(GROUPS.getAndIncrement());
    }

    /** Otherwise each start is as after a reboot. */
    Hosts withMemory() {
        remembers = true;
        return this;
    }

    Path memory(String name) {
        return root.resolve(name + ".memory");
    }

    Hosts found() throws IOException {
        for (String name : ABC) {
            start(name).found(group, ABC);
        }
        return this;
    }

    RatisHost start(String name) throws IOException {
        return start(name, name);
    }

    /** From now on, calls for that node go to that machine. */
    void giveName(String node, String machine) {
        machineOfNode.put(node, machine);
    }

    /** Starts a machine under the name of a node. All other methods know it by its own. */
    RatisHost start(String name, String node) throws IOException {
        RpcServer server = new RpcServer(network.loops(), "secret"::equals, 64 << 20, null);
        RpcClient client = new RpcClient(network.loops(), "secret", null);
        Map<GroupId, ListMachine> machines = new ConcurrentHashMap<>();
        // So many expected replicas give the smallest log files.
        var config = new RatisHost.Config(
                node,
                disks.containsKey(name) ? disk(name).root() : folder(name),
                remembers ? Files.createDirectories(memory(name)) : null,
                1_000_000,
                () -> freeBytes.getOrDefault(name, Long.MAX_VALUE),
                () -> true,
                fatal::add);
        UnaryOperator<String> addresses =
                peer -> addressOf(name, peer.equals(node) ? name : machineOfNode.getOrDefault(peer, peer));
        RatisHost host = new RatisHost(config, deafened(name, client), server, addresses, (id, replica) -> {
            machines.put(id, new ListMachine(replica, hindrances(name)));
            return machines.get(id);
        });
        host.start();
        running.put(name, new Node(host, server, client, "127.0.0.1:" + server.listen("127.0.0.1", 0), machines));
        return host;
    }

    Hosts withFaultyDisks() {
        ABC.forEach(name -> disks.put(name, new FaultyDisk(folder(name))));
        return this;
    }

    FaultyDisk disk(String name) {
        return disks.get(name);
    }

    ListMachine.Hindrances hindrances(String name) {
        return hindrances.computeIfAbsent(name, any -> new ListMachine.Hindrances());
    }

    private Rpc deafened(String name, Rpc rpc) {
        return new Rpc() {
            @Override
            public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
                if (method == Peers.REMAINS && losingRemains.contains(name) && lostRemains.add(name + " " + address)) {
                    return CompletableFuture.failedFuture(new RpcException(RpcException.Kind.NO_REPLY, "lost"));
                }
                CompletableFuture<Bytes> reply = stalls.getOrDefault(name, CompletableFuture.completedFuture(null))
                        .thenCompose(open -> rpc.call(address, method, timeout, body));
                // Only a request with entries is waited for so long.
                if (method == Peers.APPEND && timeout.equals(Peers.PATIENT) && acksLostAt.contains(address)) {
                    return new CompletableFuture<>();
                }
                int delayMs = delayMs(name, address);
                if (delayMs > 0) {
                    return reply.thenApplyAsync(
                            bytes -> bytes, CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS));
                }
                if (!deaf.contains(name)) {
                    return reply;
                }
                votesAskedByTheDeaf.addAndGet(method == Peers.VOTE ? 1 : 0);
                return new CompletableFuture<Bytes>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
            }

            @Override
            public void close() {
                rpc.close();
            }
        };
    }

    /** No call leaves any node for that long, and no connection closes. One node wakes later than the rest. It blocks. */
    void stallAll(int millis, String last, int laterMs) {
        ABC.forEach(name -> stalls.put(name, new CompletableFuture<>()));
        sleep(millis);
        ABC.stream()
                .filter(name -> !name.equals(last))
                .forEach(name -> stalls.get(name).complete(null));
        sleep(laterMs);
        stalls.get(last).complete(null);
    }

    /** Holds up the replies between this node and the others. */
    void delay(String name, int millis) {
        delaysMs.put(name, millis);
    }

    private int delayMs(String from, String address) {
        return running.entrySet().stream()
                .filter(to ->
                        to.getValue().address().equals(address) && !to.getKey().equals(from))
                .mapToInt(to -> Math.max(delaysMs.getOrDefault(from, 0), delaysMs.getOrDefault(to.getKey(), 0)))
                .sum();
    }

    /** It gets one more request with entries from this leader, which waits for the answer for ever. */
    void loseAcksOf(String name) {
        acksLostAt.add(running.get(name).address());
    }

    /** Its calls arrive, but nothing reaches it. */
    void deafen(String name) {
        deaf.add(name);
    }

    /** It answers, but makes no calls. */
    void mute(String name) {
        mute.add(name);
    }

    private String addressOf(String from, String to) {
        Node node = running.get(misdirected.getOrDefault(to, to));
        return node == null
                        || isolated.contains(from)
                        || isolated.contains(to)
                        || deaf.contains(to)
                        || unreachableWhile.getOrDefault(to, () -> false).getAsBoolean()
                        || mute.contains(from)
                ? null
                : node.address();
    }

    void stop(String... names) {
        List<Node> nodes = Stream.of(names).map(running::remove).toList();
        for (Node node : nodes) {
            node.server().close();
            node.client().close();
        }
        nodes.forEach(node -> node.host().close());
    }

    void stopAll() {
        stop(running.keySet().toArray(String[]::new));
    }

    void isolate(String name) {
        isolated.add(name);
    }

    void heal() {
        isolated.clear();
        acksLostAt.clear();
    }

    Path folder(String name) {
        return root.resolve(name);
    }

    ReplicaFolder replicaFolder(String name) {
        return new ReplicaFolder(folder(name).resolve(group.toString()), group);
    }

    /** Copies the disk of a stopped node. */
    void saveDisk(String name) throws IOException {
        try (Stream<Path> files = Files.walk(folder(name))) {
            for (Path file : files.toList()) {
                Files.copy(
                        file, root.resolve(name + ".saved").resolve(folder(name).relativize(file)));
            }
        }
    }

    void restoreDisk(String name) throws IOException {
        wipe(name);
        Files.move(root.resolve(name + ".saved"), folder(name));
    }

    void wipe(String name) throws IOException {
        Disk.delete(folder(name));
    }

    RatisHost host(String name) {
        return running.get(name).host();
    }

    ListMachine machine(String name) {
        await(name + " has a machine", () -> running.get(name).machines().containsKey(group));
        return running.get(name).machines().get(group);
    }

    ReplicaStatus status(String name) {
        await(name + " has a replica", () -> host(name).replicas().containsKey(group));
        return host(name).replicas().get(group).status();
    }

    Optional<String> findLeader() {
        return running.keySet().stream()
                .filter(name -> !isolated.contains(name))
                .filter(name -> Optional.ofNullable(running.get(name).machines().get(group))
                        .filter(machine -> machine.leading)
                        .isPresent())
                .findFirst();
    }

    String leader() {
        AtomicReference<String> leader = new AtomicReference<>();
        await(
                () -> "a leader is elected among " + statuses(),
                () -> findLeader()
                        .map(name -> leader.updateAndGet(none -> name))
                        .isPresent());
        return leader.get();
    }

    private Map<String, List<ReplicaStatus>> statuses() {
        Map<String, List<ReplicaStatus>> statuses = new TreeMap<>();
        running.forEach((name, node) -> statuses.put(
                name,
                node.host().replicas().values().stream().map(Replica::status).toList()));
        return statuses;
    }

    /** The founders that do not lead. */
    List<String> followers() {
        String leader = leader();
        return ABC.stream().filter(name -> !name.equals(leader)).toList();
    }

    /** Appends entries, each until it is acknowledged. */
    void append(int count, int padding) {
        for (int i = 0; i < count; i++) {
            String text = "entry-" + acknowledged.size();
            await(
                    text + " is acknowledged",
                    () -> machine(leader())
                            .replica
                            .append(ListMachine.entry(text, padding))
                            .handle((done, failure) -> failure == null)
                            .join());
            acknowledged.add(text);
        }
    }

    /** One attempt at the next entry, which gives up after a moment. */
    void tryToAppend(int padding) {
        String text = "entry-" + acknowledged.size();
        findLeader()
                .map(name -> machine(name).replica.append(ListMachine.entry(text, padding)))
                .map(appended -> appended.orTimeout(500, TimeUnit.MILLISECONDS))
                .filter(appended ->
                        appended.handle((done, failure) -> failure == null).join())
                .ifPresentOrElse(done -> acknowledged.add(text), () -> sleep(20));
    }

    List<String> acknowledged() {
        return List.copyOf(acknowledged);
    }

    /** Waits until these nodes are current and hold exactly what was acknowledged, resends aside. */
    void assertAllHeldBy(List<String> names) {
        for (String name : names) {
            await(
                    name + " holds all " + acknowledged.size() + " entries",
                    () -> machine(name).texts().stream()
                                    .filter(text -> text.startsWith("entry-"))
                                    .distinct()
                                    .toList()
                                    .equals(acknowledged)
                            && status(name).current());
        }
    }

    static void await(String what, BooleanSupplier condition) {
        await(() -> what, condition);
    }

    static void await(Supplier<String> what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline)
                    .as(() -> "timed out before " + what.get())
                    .isNegative();
            sleep(20);
        }
    }

    /** Watches for long enough that a few elections could have run. */
    void assertNoLeaderIsElected() {
        for (int i = 0; i < 250; i++) {
            assertThat(findLeader()).isEmpty();
            sleep(20);
        }
    }

    static void sleep(long millis) {
        java.util.concurrent.locks.LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    @Override
    public void close() {
        stopAll();
        network.close();
        assertThat(fatal).isEmpty();
    }
}
