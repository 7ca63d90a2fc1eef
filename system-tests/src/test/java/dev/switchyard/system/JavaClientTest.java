package dev.switchyard.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SendResult;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.LeaderDirectory;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.RpcCarrier;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The Java client, the example job and the store of late events, on real nodes. */
@Tag("long")
class JavaClientTest {
    /** Lateness outlasts an election on a busy machine. */
    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, Settings.of(List.of(2L), 120, 5, 1, 3).withSpread(3));

    private static final int EVENTS = 1_000;

    @AfterEach
    void startWhatWasKilled() {
        CLUSTER.local().up();
    }

    @Test
    void acksAndJobsOutrankCompilersAndBulkReadsOnABusyCore() throws IOException {
        assumeThat(niceValues(ProcessHandle.current()).values()).containsOnly(0);
        long pid = CLUSTER.local().pid(CLUSTER.local().names().get(0)).orElseThrow();
        ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
        assertThat(niceValues(node))
                .containsAllEntriesOf(Map.of("partitions", 0, "peers", 0, "ledger", 0, "reads", 0, "VM Thread", 0))
                .containsAllEntriesOf(Map.of("C1 CompilerThre", 4, "bulk-reads", 8));
        assertThat(niceValues(node.children().findAny().orElseThrow()))
                .containsAllEntriesOf(Map.of("job", 0, "VM Thread", 0, "C1 CompilerThre", 6));
    }

    /** The highest of each kind of thread. */
    private static Map<String, Integer> niceValues(ProcessHandle process) throws IOException {
        Process ps = new ProcessBuilder("ps", "-L", "-o", "ni=,comm=", "-p", Long.toString(process.pid())).start();
        return new String(ps.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .map(line -> line.strip().split(" +", 2))
                .collect(Collectors.toMap(
                        fields -> fields[1].replaceAll("-[0-9-]*$", ""),
                        fields -> Integer.valueOf(fields[0]),
                        Math::max));
    }

    @Test
    void aLeaderThatDiesBetweenReplicationAndAckCountsANewClientsResendOnce() throws Exception {
        Instant time = Instant.now();
        Bytes name = Bytes.of("resent".getBytes(UTF_8));
        Encoder run = new Encoder();
        long timeNanos = EventFormat.nanos(time.getEpochSecond(), 0);
        EventFormat.write(run, timeNanos, name, name, name, name, new Amount().set(7, 0), Bytes.EMPTY);

        sendAndKillTheLeaderInsteadOfTheAck(run.bytes());

        try (SwitchyardClient client = connect()) {
            SendResult resend = client.send(UsageEvent.of("resent", "resent", "resent", "resent", time, 7))
                    .join();
            assertThat(resend.verdict()).isEqualTo(Verdict.DUPLICATE);
        }
        assertThat(totals("resent", time)).containsExactly("resent v1 1 7");
    }

    @Test
    void eventsSentWhileALeaderIsFrozenCountOnce() throws Exception {
        Instant time = Instant.now();
        try (SwitchyardClient client = connect()) {
            assertThat(client.send(batch("frozen", 0, time)).join().count(Verdict.ACCEPTED))
                    .isEqualTo(EVENTS);
            String leader = leaderOf(GroupId.partition(0));
            CLUSTER.local().signal(leader, "STOP");
            try {
                BatchResult result = client.send(batch("frozen", EVENTS, time)).join();
                assertThat(IntStream.range(0, EVENTS).mapToObj(result::get)).allMatch(SendResult::isCounted);
            } finally {
                CLUSTER.local().signal(leader, "CONT");
            }
        }
        assertThat(totals("frozen", time)).containsExactly("egress_bytes v1 2000 2000");
    }

    @Test
    void theExampleJarBillsByItsRuleOnlyInWindowsThatItOwns(@TempDir Path folder) throws Exception {
        CLUSTER.done("deploy", "v2", "--jar", exampleJar(folder), "--set", "cached-rate=0.25");
        Instant owned = Instant.parse(
                CLUSTER.done("ramp", "set", "v2", 100).get("effective_from").asText());
        Instant before = owned.minusMillis(1);
        try (SwitchyardClient client = connect()) {
            for (Instant time : List.of(before, owned)) {
                client.send(egress("miss", time, Map.of("cache", "miss")));
                client.send(egress("hit", time, Map.of("cache", "hit")));
                client.send(egress("internal", time, Map.of("internal", true)));
            }
        }
        assertThat(totals("acme", before)).containsExactly("egress_bytes v1 3 3003");
        assertThat(totals("acme", owned))
                .containsExactlyInAnyOrder("egress_bytes v2 2 1251.25", "cached_bytes v2 1 1001");

        Instant restored =
                Instant.parse(CLUSTER.done("rollback").get("effective_from").asText());
        TestCluster.await("the rollback is in force", () -> !Instant.now().isBefore(restored));
    }

    @Test
    void refusedLateEventsAreListedOnceAndOutliveTheirNode() throws Exception {
        EventBatch late = batch("a tenant & late", 0, Instant.parse("2020-01-01T00:00:00Z"));
        try (SwitchyardClient client = connect()) {
            assertThat(client.send(late).join().count(Verdict.TOO_LATE)).isEqualTo(EVENTS);
            TestCluster.await("the events are stored", () -> listLate().size() == EVENTS);
            String leader = leaderOf(GroupId.partition(0));
            CLUSTER.local().kill(leader);
            TestCluster.await(
                    "another leads",
                    () -> CLUSTER.done("late").get("missing_nodes").isEmpty());
            assertThat(listLate()).hasSize(EVENTS);
            CLUSTER.local().up();
            assertThat(listLate()).hasSize(EVENTS);
            assertThat(client.send(late).join().count(Verdict.TOO_LATE)).isEqualTo(EVENTS);
        }
        assertThat(listLate().findValuesAsText("id")).hasSize(EVENTS).doesNotHaveDuplicates();
    }

    private static JsonNode listLate() {
        return CLUSTER.done("late", "--tenant", "a tenant & late", "--limit", 5_000)
                .get("events");
    }

    /** Sends through the real router, with a carrier that loses the verdict once the event is replicated. */
    private static void sendAndKillTheLeaderInsteadOfTheAck(Bytes event) {
        CompletableFuture<String> leader = new CompletableFuture<>();
        try (Wire wire = new Wire()) {
            Carrier real = new RpcCarrier(wire.rpc);
            Carrier losing =
                    (address, runs) -> List.of(real.carry(address, runs).get(0).thenCompose(verdicts -> {
                        if (verdicts.get(0) == Verdict.UNKNOWN) {
                            return CompletableFuture.completedFuture(verdicts);
                        }
                        leader.complete(address);
                        return new CompletableFuture<>();
                    }));
            Settings settings = CLUSTER.settings();
            RoutingPolicy policy = RoutingPolicy.forClient(Duration.ofMinutes(1));
            try (EventRouter router = new EventRouter(
                    settings.partitioner(),
                    wire.directory,
                    losing,
                    policy,
                    wire.network.loops().next())) {
                router.submit(event, 1, Map.of());
                CLUSTER.local()
                        .kill(nodeAt(leader.orTimeout(1, TimeUnit.MINUTES).join()));
            }
        }
    }

    private static String leaderOf(GroupId group) {
        try (Wire wire = new Wire()) {
            TestCluster.await(group + " has a leader", () -> wire.directory.leader(group) != null);
            return nodeAt(wire.directory.leader(group));
        }
    }

    private static String nodeAt(String clientAddress) {
        return CLUSTER.local().members().stream()
                .filter(member -> member.clientAddress().equals(clientAddress))
                .findFirst()
                .orElseThrow()
                .name();
    }

    private static final class Wire implements AutoCloseable {
        final Network network = new Network(1);
        final Rpc rpc = new RpcClient(network.loops(), CLUSTER.endpoints().token(), null);
        final LeaderDirectory directory = new LeaderDirectory(
                rpc,
                CLUSTER.local().members().stream().map(Member::clientAddress).toList());

        @Override
        public void close() {
            directory.close();
            rpc.close();
            network.close();
        }
    }

    private static SwitchyardClient connect() {
        return SwitchyardClient.builder()
                .urls(CLUSTER.endpoints().urls().stream().map(URI::toString).toList())
                .token(CLUSTER.endpoints().token())
                .connect();
    }

    private static EventBatch batch(String tenant, int firstId, Instant time) {
        EventBatch batch = new EventBatch();
        for (int id = firstId; id < firstId + EVENTS; id++) {
            batch.add(UsageEvent.of(tenant, "egress_bytes", "edge", "id-" + id, time, 1));
        }
        return batch;
    }

    private static UsageEvent egress(String id, Instant time, Map<String, ?> data) {
        return UsageEvent.of("acme", "egress_bytes", "edge", id + time, time, 1001)
                .withData(data);
    }

    /** The tenant's rows, once they hold everything that has been accepted so far. */
    private static List<String> totals(String tenant, Instant time) {
        Window window = Window.containing(2, time.getEpochSecond());
        Instant sentBy = Instant.now();
        Supplier<WindowTotals> read = () -> CLUSTER.api().window(window, tenant, Duration.ofSeconds(1));
        TestCluster.await(window + " is final and up to date", () -> {
            Instant asOf = read.get().state().asOf();
            return asOf != null && asOf.isAfter(sentBy);
        });
        return read.get().totals().stream().map(JavaClientTest::describe).toList();
    }

    private static String describe(Row row) {
        return row.meter() + " " + row.owner() + " " + row.count() + " "
                + row.sum().toPlainString();
    }

    /** Built from its sources, so that the job is on no node's class path. */
    private static Path exampleJar(Path folder) throws Exception {
        Path main = Path.of("..", "examples", "cache-discount", "src", "main");
        Path api = Path.of(
                Job.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        Path classes = folder.resolve("classes");
        Path jar = folder.resolve("cache-discount.jar");
        run("javac", "-cp", api, "-d", classes, main.resolve("java/com/example/billing/CacheDiscountJob.java"));
        run("jar", "cf", jar, "-C", classes, ".", "-C", main.resolve("resources"), ".");
        return jar;
    }

    private static void run(String tool, Object... args) {
        String[] words = Stream.of(args).map(String::valueOf).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }
}
