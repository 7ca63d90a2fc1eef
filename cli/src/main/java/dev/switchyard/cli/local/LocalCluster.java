package dev.switchyard.cli.local;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.local.ClusterFolder.Description;
import dev.switchyard.cli.local.ClusterFolder.NodeEntry;
import dev.switchyard.cli.local.ProcessTable.Entry;
import dev.switchyard.cli.setup.Founding;
import dev.switchyard.cli.setup.Members;
import dev.switchyard.cli.setup.PrivateFiles;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.leader.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** A cluster on this machine's loopback, with one process for each node and all of its files in one folder. */
public final class LocalCluster {
    public static final Duration READY_LIMIT = Duration.ofMinutes(3);

    private final ClusterFolder folder;
    private final NodeProcesses processes;
    private final NodeStarter starter;
    private final Function<String, List<String>> javaOptions;

    private LocalCluster(ClusterFolder folder, NodeProcesses processes, Function<String, List<String>> javaOptions) {
        this.folder = folder;
        this.processes = processes;
        this.javaOptions = javaOptions;
        starter = new NodeStarter(folder, processes, javaOptions);
    }

    /** Touches nothing. The folder need not exist yet. */
    public static LocalCluster open(Path dir) {
        Path canonical =
                unchecked(() -> dir.toAbsolutePath().toFile().getCanonicalFile().toPath());
        return new LocalCluster(new ClusterFolder(canonical), new NodeProcesses(canonical), node -> List.of());
    }

    /** The same cluster, whose nodes get these further JVM options when started through the result. */
    public LocalCluster withJavaOptions(List<String> options) {
        List<String> copy = List.copyOf(options);
        return withJavaOptions(node -> copy);
    }

    /** Likewise, with options of its own for each node's name. */
    public LocalCluster withJavaOptions(Function<String, List<String>> options) {
        return new LocalCluster(folder, processes, options);
    }

    /** Likewise, after the options that it has. */
    public LocalCluster withMoreJavaOptions(List<String> more) {
        return withJavaOptions(node ->
                Stream.concat(javaOptions.apply(node).stream(), more.stream()).toList());
    }

    public Path dir() {
        return folder.dir();
    }

    public boolean founded() {
        return folder.founded();
    }

    /** Founds the cluster unless it exists, starts what is not running, and waits until it is ready. */
    public void up(ClusterSpec spec) {
        found(spec, Map.of(), READY_LIMIT);
        startAll(spec.nodes(), Map.of());
        awaitReady();
    }

    /** Starts what is not running in an existing cluster, and waits until it is ready. */
    public void up() {
        startAll(0, Map.of());
        awaitReady();
    }

    /**
     * Does nothing to an existing cluster. The token is published only once the new one is ready, so a founding that
     * was cut short can have accepted no event, and starts again from nothing.
     */
    void found(ClusterSpec spec, Map<String, Duration> clockOffsets, Duration limit) {
        unchecked(() -> Files.createDirectories(dir()));
        locked(() -> {
            if (founded()) {
                return;
            }
            List<Member> members = ClusterSpec.members(spec.nodes(), spec.port());
            checkNames(members, clockOffsets.keySet());
            processes.stop(processes.running().values(), false);
            NodeStarter.awaitPorts(members);
            folder.beginFounding(members);
            Founding founding = Founding.of(
                    spec.charterFormat(),
                    members,
                    spec.settings(),
                    spec.retention(),
                    spec.tls(),
                    spec.awaitsRestore(),
                    spec.firstJob());
            PrivateFiles.writeJson(folder.charterFile(), founding.charter());
            try {
                Map<String, Long> pids = starter.launch(members, members, true, clockOffsets);
                requireRunningJob(readiness(members, founding.token())
                        .confirmingTime(leastOffset(members, clockOffsets))
                        .await(limit));
                folder.describe(founding.token(), spec.tls(), members, pids);
            } finally {
                if (!founded()) {
                    processes.stop(processes.running().values(), false);
                }
            }
        });
    }

    /** Whoever shifts all clocks asks for a cluster at another time. Whoever shifts only some asks for wrong clocks. */
    private static Duration leastOffset(List<Member> members, Map<String, Duration> clockOffsets) {
        return members.stream()
                .map(member -> clockOffsets.getOrDefault(member.name(), Duration.ZERO))
                .min(Comparator.comparing(Duration::abs))
                .orElseThrow();
    }

    private static void requireRunningJob(Status status) {
        status.nodes().stream()
                .flatMap(node -> node.idleVersions().stream())
                .findAny()
                .ifPresent(idle -> {
                    throw Failure.refused(
                            "no cluster was founded, since " + idle.version() + " cannot run: " + idle.cause());
                });
    }

    /** Starts every node that is not running, and new ones until there are at least so many. Does not wait. */
    public void startAll(int nodes, Map<String, Duration> clockOffsets) {
        locked(() -> {
            List<Member> known = members();
            int port = known.get(0).port();
            int count = Math.max(nodes, known.size());
            ClusterSpec.checkNodes(count, port);
            List<Member> members = ClusterSpec.members(count, port);
            start(members, members, clockOffsets);
        });
    }

    /** Starts one node unless it runs. Does not wait. */
    public void start(String name) {
        start(name, Duration.ZERO);
    }

    public void start(String name, Duration clockOffset) {
        locked(() -> {
            List<Member> members = members();
            checkNames(members, Set.of(name));
            List<Member> one = members.stream()
                    .filter(member -> member.name().equals(name))
                    .toList();
            start(members, one, Map.of(name, clockOffset));
        });
    }

    private void start(List<Member> members, List<Member> wanted, Map<String, Duration> clockOffsets)
            throws IOException {
        checkNames(members, clockOffsets.keySet());
        Description description = folder.description();
        Map<String, Long> pids = new HashMap<>();
        description.processes().forEach(entry -> pids.put(entry.name(), entry.pid()));
        Map<String, Entry> running = processes.running();
        running.forEach((name, process) -> pids.put(name, process.pid()));
        List<Member> stopped = wanted.stream()
                .filter(member -> !running.containsKey(member.name()))
                .toList();
        NodeStarter.awaitPorts(stopped);
        pids.putAll(starter.launch(members, stopped, false, clockOffsets));
        folder.describe(description.token(), description.ca() != null, members, pids);
    }

    private static void checkNames(List<Member> members, Set<String> names) {
        for (String name : names) {
            if (members.stream().map(Member::name).noneMatch(name::equals)) {
                throw Failure.wrongCall("there is no " + name + "; the nodes are node-1 to node-" + members.size());
            }
        }
    }

    /** Returns once every node answers, and every replica has caught up. */
    public void awaitReady() {
        awaitReady(READY_LIMIT);
    }

    public Status awaitReady(Duration limit) {
        try {
            return readiness(members(), description().token()).await(limit);
        } catch (ApiException revoked) {
            return readiness(
                            members(),
                            ownToken()
                                    .orElseThrow(
                                            () -> Failure.refused(
                                                    "the nodes run, but the token in cluster.json is revoked; put a valid one in SWITCHYARD_TOKEN")))
                    .await(limit);
        }
    }

    /** It stands in only for a stored token that is revoked, since it may well be meant for another cluster. */
    private static Optional<String> ownToken() {
        return Optional.ofNullable(System.getenv("SWITCHYARD_TOKEN"))
                .map(String::strip)
                .filter(token -> token.matches("\\p{Graph}+"));
    }

    private Readiness readiness(List<Member> members, String token) {
        boolean tls = charter().tls();
        List<URI> urls =
                members.stream().map(member -> Members.url(member, tls)).toList();
        return new Readiness(
                folder,
                processes,
                members,
                new Endpoints(urls, token, tls ? folder.certificates().caFile() : null));
    }

    /** Stops every node, and returns the names of those that were running. The data stays. */
    public Set<String> down() {
        Map<String, Entry> running = new TreeMap<>();
        locked(() -> {
            running.putAll(processes.running());
            processes.stop(running.values(), true);
        });
        return running.keySet();
    }

    /** Lets a node shut down, and returns once it is gone. */
    public void stop(String name) {
        locked(() -> processes.stop(process(name).stream().toList(), true));
    }

    /** Kills a node and its workers with SIGKILL, and returns once they are gone. */
    public void kill(String name) {
        locked(() -> processes.stop(process(name).stream().toList(), false));
    }

    public void killAll() {
        locked(() -> processes.stop(processes.running().values(), false));
    }

    /** Sends a signal such as STOP or CONT to a node and its workers. */
    public void signal(String name, String signal) {
        locked(() -> {
            for (Entry node : process(name).stream().toList()) {
                NodeProcesses.signalGroup(node, signal);
            }
        });
    }

    /** Empty unless the node runs. */
    public OptionalLong pid(String name) {
        return process(name).stream().mapToLong(Entry::pid).findAny();
    }

    private Optional<Entry> process(String name) {
        return Optional.ofNullable(processes.running().get(name));
    }

    /**
     * User and kernel time of all nodes and workers. It never goes down: a node that has ended counts with its time at
     * the last call of this, or when this object stopped it.
     */
    public Duration cpuTime() {
        return processes.cpuTime();
    }

    public List<String> names() {
        return members().stream().map(Member::name).toList();
    }

    public List<Member> members() {
        List<NodeEntry> entries = description().processes();
        return ClusterSpec.members(entries.size(), entries.get(0).url().getPort());
    }

    public Path data(String name) {
        return folder.data(name);
    }

    public Path log(String name) {
        return folder.log(name);
    }

    public Charter charter() {
        return unchecked(folder::charter);
    }

    /** With the URLs in the order of {@link #names}. */
    public Endpoints endpoint() {
        Description description = description();
        Endpoints stored = new Endpoints(
                description.processes().stream().map(NodeEntry::url).toList(),
                description.token(),
                description.ca() == null ? null : folder.certificates().caFile());
        return ownToken()
                .filter(own -> !own.equals(stored.token()) && isRevoked(stored))
                .map(own -> new Endpoints(stored.urls(), own, stored.caFile()))
                .orElse(stored);
    }

    private static boolean isRevoked(Endpoints stored) {
        try {
            new ClusterApi(stored)
                    .withPatience(Duration.ZERO)
                    .withTimeout(Duration.ofSeconds(2))
                    .get("/v1/trail?limit=1", Object.class);
            return false;
        } catch (ApiException e) {
            return e.status() == 401;
        }
    }

    Description description() {
        return unchecked(folder::description);
    }

    private void locked(ClusterFolder.Change change) {
        try {
            folder.locked(change);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface Read<T> {
        T get() throws IOException;
    }

    private static <T> T unchecked(Read<T> read) {
        try {
            return read.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
