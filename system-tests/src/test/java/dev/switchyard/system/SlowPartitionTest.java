package dev.switchyard.system;

import static dev.switchyard.system.Handoffs.PATIENCE;
import static dev.switchyard.system.Handoffs.effectiveFrom;
import static dev.switchyard.system.Handoffs.eventsByOwner;
import static dev.switchyard.system.Handoffs.settled;
import static dev.switchyard.system.Handoffs.smallest;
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
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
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

    @Test
    @Order(3)
    void partitionThatWasSilentThroughARampGivesA14MinuteOldEventToItsOriginalOwner() throws Exception {
        settled(CLUSTER, smallest(CLUSTER, effectiveFrom(CLUSTER.done("ramp", "set", "v2", 100))));
        Instant old = Instant.now().minus(Duration.ofMinutes(14));

        assertThat(client.send(event("sleeper", 1, old)).get().isCounted()).isTrue();

        assertThat(settled(CLUSTER, smallest(CLUSTER, old)).totals()).containsExactly(rowOfV1("sleeper"));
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
