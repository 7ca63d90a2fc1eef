package dev.switchyard.system;

import static dev.switchyard.system.Handoffs.PATIENCE;
import static dev.switchyard.system.Handoffs.effectiveFrom;
import static dev.switchyard.system.Handoffs.eventsByOwner;
import static dev.switchyard.system.Handoffs.settled;
import static dev.switchyard.system.Handoffs.smallest;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Events may be 3 hours late, so a version that loses its buckets drains for that long. A worker that starts goes back
 * to the oldest entry of each log, and sends every commit again.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class OldVersionTest {
    private static final BigDecimal SCALE = BigDecimal.valueOf(1000);
    private static final int EVENTS = 200;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, 4L), 3 * 3600, 5, 1, 3))
            .withJavaOptions("-Dswitchyard.replayAll=true");

    @BeforeAll
    static void deploy() {
        CLUSTER.done("deploy", "v2", "--set", "scale=" + SCALE);
    }

    @Test
    @Order(1)
    void lateEventsGoToTheOriginalOwnerWhileItDrainsAndWhileItIsRolledBack() throws Exception {
        try (Load load = Load.start(CLUSTER.endpoints(), plan("late"))) {
            Instant ofV2 = effectiveFrom(CLUSTER.done("ramp", "set", "v2", 100));
            Instant ofV1 = ofV2.minusMillis(1);
            settled(CLUSTER, smallest(CLUSTER, ofV2));
            assertThat(state("v1")).isEqualTo(Status.VersionState.DRAINING);
            long toV1 = load.sendAt(ofV1, EVENTS);
            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, ofV1)), "late-"))
                    .isEqualTo(Map.of("v1", (long) EVENTS));

            long toV2 = 0;
            CompletableFuture<Instant> backFrom =
                    CompletableFuture.supplyAsync(() -> effectiveFrom(CLUSTER.done("rollback")));
            while (!backFrom.isDone() || Instant.now().isBefore(backFrom.get().plusSeconds(2))) {
                toV1 += load.sendAt(ofV1, EVENTS);
                toV2 += load.sendAt(ofV2, EVENTS);
            }
            assertThat(state("v2")).isEqualTo(Status.VersionState.DRAINING);

            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, ofV1)), "late-"))
                    .isEqualTo(Map.of("v1", toV1));
            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, ofV2)), "late-"))
                    .isEqualTo(Map.of("v2", toV2));
            assertThat(load.finish(Load.Until.FINAL, PATIENCE)
                            .requireExact()
                            .events()
                            .tooLate())
                    .isZero();
        }
    }

    @Test
    @Order(2)
    void workerThatReplaysHoursAfterCutoverChangesNoTotalAndNoVersion() throws Exception {
        try (Load load = Load.start(CLUSTER.endpoints(), plan("replay"))) {
            Instant now = Instant.now();
            List<Instant> times = IntStream.range(0, 18)
                    .mapToObj(n -> now.minus(Duration.ofMinutes(10L * n)))
                    .toList();
            for (Instant time : times) {
                assertThat(load.sendAt(time, EVENTS)).isEqualTo(EVENTS);
            }
            settled(CLUSTER, smallest(CLUSTER, effectiveFrom(CLUSTER.done("ramp", "set", "v2", 100))));
            Map<Window, Numbers> before = numbers(times);
            double ignored = ignoredCommits();

            for (String node : CLUSTER.local().names()) {
                ProcessHandle.of(CLUSTER.local().pid(node).orElseThrow())
                        .orElseThrow()
                        .children()
                        .forEach(ProcessHandle::destroyForcibly);
            }

            assertThat(numbers(times)).isEqualTo(before);
            TestCluster.await("the ledger has been sent old commits", () -> ignoredCommits() >= ignored + 10);
            Instant oldest = times.get(times.size() - 1);
            assertThat(load.sendAt(oldest, 1)).isEqualTo(1);
            assertThat(eventsByOwner(settled(CLUSTER, smallest(CLUSTER, oldest)), "replay-"))
                    .isEqualTo(Map.of("v1", EVENTS + 1L));
            load.finish(Load.Until.FINAL, PATIENCE).requireExact();
        }
    }

    @Test
    @Order(3)
    void twoLoadCommandsEachVerifyTheirOwnPart() {
        List<CompletableFuture<JsonNode>> copies = Stream.of("client", "http")
                .map(via -> CompletableFuture.supplyAsync(
                        () -> CLUSTER.done(
                                "load",
                                "--via",
                                via,
                                "--part",
                                via.equals("http") ? "1/2" : "2/2",
                                "--prefix",
                                "shared",
                                "--for",
                                "2s",
                                "--rate",
                                2000,
                                "--tenants",
                                300,
                                "--late",
                                0,
                                "--stray",
                                5,
                                "--decimals",
                                3,
                                "--batch",
                                "1-100"),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(copies.stream().map(CompletableFuture::join)).allSatisfy(result -> {
            assertThat(result.get("exact").asBoolean()).isTrue();
            assertThat(result.at("/check/events/too_late").asLong()).isPositive();
            assertThat(result.at("/check/verified/2s/v2").asLong())
                    .isEqualTo(result.at("/check/events/accepted").asLong());
        });
    }

    private record Numbers(long version, List<Row> totals) {}

    /** Read after every owner has committed up to the present. */
    private static Map<Window, Numbers> numbers(List<Instant> times) {
        settled(
                CLUSTER,
                Window.containing(CLUSTER.settings().largestS(), times.get(0).getEpochSecond()));
        ClusterApi api = CLUSTER.api();
        Map<Window, Numbers> all = new TreeMap<>();
        for (Instant time : times) {
            for (long sizeS : CLUSTER.settings().windowsS()) {
                Window window = Window.containing(sizeS, time.getEpochSecond());
                WindowTotals read = api.window(window, null, Duration.ofSeconds(10));
                assertThat(read.totals()).isNotEmpty();
                all.put(window, new Numbers(read.state().version(), read.totals()));
            }
        }
        return all;
    }

    private static LoadPlan plan(String prefix) {
        return new LoadPlan(new Shape().prefix(prefix).tenants(300)).threads(0).scale("v2", SCALE);
    }

    private static Status.VersionState state(String version) {
        return CLUSTER.status().versions().stream()
                .filter(each -> each.name().equals(version))
                .findAny()
                .orElseThrow()
                .state();
    }

    private static double ignoredCommits() {
        return CLUSTER.metric("switchyard_ledger_ignored_commits_total").max().orElseThrow();
    }
}
