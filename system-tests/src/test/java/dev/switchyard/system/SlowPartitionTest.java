package dev.switchyard.system;

import static dev.switchyard.system.Handoffs.PATIENCE;
import static dev.switchyard.system.Handoffs.effectiveFrom;
import static dev.switchyard.system.Handoffs.eventsByOwner;
import static dev.switchyard.system.Handoffs.settled;
import static dev.switchyard.system.Handoffs.smallest;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.client.api.Row;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * 200 partitions. Those that one node leads get every control record 3 s late, which is just before a new epoch begins, and
 * another's 10 s late, which is after. Each test builds on the last.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class SlowPartitionTest {
    private static final BigDecimal SCALE = BigDecimal.valueOf(1000);
    private static final Map<String, Integer> LAG_S = Map.of("node-2", 3, "node-3", 10);
    private static final int PROBED_TENANTS = 30;
    /** Past the start of an epoch that is ordered now. */
    private static final int PROBES_AHEAD_S = 8;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, 4L), 900, 300, 1, 200))
            .withJavaOptions("-Dswitchyard.slowFeed=node-2:3000,node-3:10000");

    private static SwitchyardClient client;

    @BeforeAll
    static void connect() {
        Endpoints endpoints = CLUSTER.endpoints();
        client = SwitchyardClient.builder()
                .url(endpoints.urls().get(0).toString())
                .token(endpoints.token())
                .connect();
        CLUSTER.done("deploy", "v2", "--set", "scale=" + SCALE);
    }

    @AfterAll
    static void disconnect() {
        client.close(Duration.ZERO);
    }

    @Test
    @Order(1)
    void windowTurnsFinalThough199PartitionsNeverGetAnEvent() throws Exception {
        Instant now = Instant.now();
        assertThat(client.send(event("lonely", 1, now)).get().isCounted()).isTrue();

        assertThat(settled(CLUSTER, smallest(CLUSTER, now)).totals()).containsExactly(rowOfV1("lonely"));
    }

    @Test
    @Order(2)
    void eventsThatCrowdTheBoundaryLandInExactlyOneVersion() throws Exception {
        Shape crowd = new Shape().tenants(4000).meters(1).late(0).onBoundary(0.8);
        try (Load load = Load.start(
                CLUSTER.endpoints(),
                new LoadPlan(crowd).rate(4000).batch(1000, 1000).scale("v2", SCALE))) {
            TestCluster.await("events flow", () -> load.report().events().accepted() > 0);
            Instant before = Instant.now();
            JsonNode step = CLUSTER.done("ramp", "set", "v2", 50, "--by", "buckets");
            Instant from = effectiveFrom(step);
            LongSummaryStatistics loggedAtS = probeEveryPartition(from);
            assertThat(load.sendAt(from.minusMillis(1), 5000) + load.sendAt(from, 5000))
                    .isEqualTo(10_000);
            assertThat(loggedAtS.getMin())
                    .as("some partition took events of the new epoch before it had the epoch")
                    .isLessThan(before.getEpochSecond() - 1);
            assertThat(loggedAtS.getMax() - loggedAtS.getMin())
                    .as("seconds between partitions")
                    .isGreaterThanOrEqualTo(2);

            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, from)), "tenant-"))
                    .containsOnlyKeys("v1", "v2");
            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, from.minusMillis(1))), "tenant-"))
                    .containsOnlyKeys("v1");
            assertThat(CLUSTER.api().owners(smallest(CLUSTER, from)).owners().get("v2"))
                    .hasSize(Partitioner.BUCKETS / 2);

            LoadReport report = load.finish(Load.Until.FINAL, PATIENCE).requireExact();
            assertThat(report.verified())
                    .hasSize(2)
                    .allSatisfy((size, owners) -> assertThat(owners.get("v1") + owners.get("v2"))
                            .isEqualTo(report.events().accepted()));
        }
    }

    /**
     * Each lagging node must be seen to take an event of an epoch that control has and it has not. For 3 s that is a race,
     * so a step that misses it is checked like any other, and followed by one more.
     */
    @Test
    @Order(3)
    void eachLaggingNodeTakesEventsOfAnEpochThatItLacksAndTheirOwnerCountsThem() throws Exception {
        Set<String> raced = new HashSet<>();
        for (int percent = 55; percent < 100 && !raced.containsAll(LAG_S.keySet()); percent += 10) {
            raced.addAll(nodesThatRaceAStepTo(percent));
        }
        assertThat(raced).containsAll(LAG_S.keySet());
    }

    @Test
    @Order(4)
    void partitionThatWasSilentThroughARampGivesA14MinuteOldEventToItsOriginalOwner() throws Exception {
        settled(CLUSTER, smallest(CLUSTER, effectiveFrom(CLUSTER.done("ramp", "set", "v2", 100))));
        Instant old = Instant.now().minus(Duration.ofMinutes(14));

        assertThat(client.send(event("sleeper", 1, old)).get().isCounted()).isTrue();

        assertThat(settled(CLUSTER, smallest(CLUSTER, old)).totals()).containsExactly(rowOfV1("sleeper"));
    }

    private static Set<String> nodesThatRaceAStepTo(int percent) throws Exception {
        String prefix = "race-" + percent + "-";
        Map<GroupId, String> leaders = leaders();
        CompletableFuture<JsonNode> step =
                CompletableFuture.supplyAsync(() -> CLUSTER.done("ramp", "set", "v2", percent, "--by", "buckets"));
        List<Probe> probes = probeUntil(step.thenRunAsync(() -> {}, delayedExecutor(3, SECONDS)), prefix);
        Instant from = effectiveFrom(step.get());
        long orderedS = CLUSTER.done("trail").findParents("epoch").stream()
                .filter(entry -> entry.get("epoch").equals(step.join().get("epoch")))
                .mapToLong(entry -> Instant.parse(entry.get("time").asText()).getEpochSecond())
                .min()
                .orElseThrow();
        leaders.entrySet().retainAll(leaders().entrySet());

        probes.stream()
                .collect(groupingBy(probe -> smallest(CLUSTER, probe.time())))
                .forEach((window, sent) -> assertCountedByTheirOwners(window, sent, prefix));
        return LAG_S.keySet().stream()
                .filter(node -> probes.stream()
                        .filter(probe -> node.equals(leaders.get(probe.log()))
                                && !probe.time().isBefore(from))
                        .anyMatch(probe -> probe.raced(orderedS, LAG_S.get(node))))
                .collect(toSet());
    }

    /** Waits for no reply meanwhile, so that a slow one leaves no gap. */
    private static List<Probe> probeUntil(CompletableFuture<?> end, String prefix) throws InterruptedException {
        List<CompletableFuture<Probe>> probes = new ArrayList<>();
        while (!end.isDone()) {
            Instant time = Instant.now().plusSeconds(PROBES_AHEAD_S);
            for (int n = 0; n < PROBED_TENANTS; n++) {
                String tenant = prefix + n;
                probes.add(client.send(event(tenant, probes.size(), time)).thenApply(result -> {
                    assertThat(result.isCounted()).isTrue();
                    return new Probe(tenant, time, result.loggedAt(), Instant.now());
                }));
            }
            Thread.sleep(250);
        }
        return probes.stream().map(CompletableFuture::join).toList();
    }

    private static void assertCountedByTheirOwners(Window window, List<Probe> sent, String prefix) {
        List<Row> rows = settled(CLUSTER, window).totals();
        List<Integer> ofV2 = CLUSTER.api().owners(window).owners().get("v2");
        List<Row> expected = new ArrayList<>();
        sent.stream().collect(groupingBy(Probe::tenant, counting())).forEach((tenant, count) -> {
            int bucket = Partitioner.bucket(tenant);
            BigDecimal sum = BigDecimal.valueOf(7 * count);
            expected.add(
                    ofV2.contains(bucket)
                            ? new Row(tenant, "calls", bucket, "v2", count, sum.multiply(SCALE))
                            : new Row(tenant, "calls", bucket, "v1", count, sum));
        });
        assertThat(rows)
                .filteredOn(row -> row.tenant().startsWith(prefix))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static Map<GroupId, String> leaders() {
        Map<GroupId, String> leaders = new HashMap<>();
        CLUSTER.status().groups().forEach(group -> leaders.put(group.group(), group.leader()));
        return leaders;
    }

    /** @param loggedAt null if the reply does not say */
    private record Probe(
            String tenant, Instant time, @Nullable Instant loggedAt, Instant answered) {
        GroupId log() {
            return GroupId.partition(CLUSTER.settings().partitioner().log(Partitioner.bucket(tenant), 0));
        }

        /** A log reaches a second only {@code lagS} after control, so control was then past that of its order. */
        boolean raced(long orderedS, int lagS) {
            return loggedAt != null
                    && loggedAt.getEpochSecond() < orderedS
                    && loggedAt.getEpochSecond() + lagS > orderedS
                    && !answered.isBefore(loggedAt.plusSeconds(lagS));
        }
    }

    /** The log times at which the partitions accept events now. */
    private static LongSummaryStatistics probeEveryPartition(Instant time) throws Exception {
        EventBatch batch = new EventBatch();
        IntStream.range(0, 2000).forEach(n -> batch.add(event("probe-" + n, n, time)));
        BatchResult result = client.send(batch).get();
        return IntStream.range(0, result.size())
                .filter(event -> result.verdict(event) == Verdict.ACCEPTED)
                .mapToLong(result::loggedAtS)
                .summaryStatistics();
    }

    private static UsageEvent event(String tenant, int id, Instant time) {
        return UsageEvent.of(tenant, "calls", "test", "id-" + id, time, 7);
    }

    private static Row rowOfV1(String tenant) {
        return new Row(tenant, "calls", Partitioner.bucket(tenant), "v1", 1, BigDecimal.valueOf(7));
    }
}
