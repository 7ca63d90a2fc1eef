package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestateTest {
    /** With so little memory that 200 tenants' windows are restated in several pieces. */
    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, Biller.SHARDED).withJavaOptions("-Dswitchyard.restateBytes=12000");

    private static final String METERS = """
            [{"name": "peak", "type": "vm", "value": "%s", "aggregate": "max"},
             {"name": "users", "type": "vm", "value": "%s", "aggregate": "distinct"}]""";

    private final Biller biller = new Biller(CLUSTER);
    private final HttpUser user = biller.user();

    private static Cli restate(Window span, String version, String... more) {
        Stream<Object> call =
                Stream.of("restate", "--from", start(span), "--to", end(span), "--with", version, "--json");
        return CLUSTER.run(Stream.concat(call, Stream.of(more)).toArray());
    }

    private static long recorded(Cli restated) {
        return restated.exits(0).json().get("adjustments").asLong();
    }

    @Test
    @Order(1)
    void restatingRecordsTheDifferenceOnceAndLeavesTheSealedReply() {
        CLUSTER.done("deploy", "bad", "--set", "scale=10");
        Window large = biller.rampAndAwaitLarge("bad");
        user.send(HttpUser.events("first", 200, start(large)));
        assertThat(restate(large, "v1").exits(1).stdout()).contains("is not sealed yet");
        JsonNode sealed = user.awaitSealed(large);
        biller.backfill(List.of(event("tenant-0", start(large).plusSeconds(4), 2)));
        biller.awaitAdjustments("tenant-0", 2);
        assertThat(biller.invoice("tenant-0", large)).isEqualTo("calls 1 15 / calls 2 35");

        Window small = new Window(2, large.startS());
        assertThat(restate(small, "v1").exits(1).stdout())
                .contains("Restate --from " + start(large) + " --to " + end(large));
        assertThat(recorded(restate(large, "bad"))).isZero();
        assertThat(recorded(restate(large, "v1", "--dry-run"))).isEqualTo(401);
        assertThat(biller.adjustments(null)).hasSize(2);
        assertThat(recorded(restate(large, "v1"))).isEqualTo(401);
        assertThat(recorded(restate(large, "v1"))).isZero();

        assertThat(biller.invoice("tenant-0", large)).isEqualTo("calls 1 15 / calls 2 3.5");
        assertThat(biller.awaitAdjustments("tenant-199", 2))
                .containsExactly("2s 0 -13.5 restated v1", "10s 0 -13.5 restated v1");
        assertThat(user.get(large, "")).isEqualTo(sealed);
        assertThat(restate(new Window(3, large.startS()), "v1").stdout()).contains("the nearest are");
    }

    @Test
    @Order(2)
    void restatingThroughEveryNodeWhileABackfillArrivesCountsEachEventOnce() throws Exception {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - 3600);
        String undated = "/v1/restate?from=" + start(large) + "&to=" + end(large) + "&with=bad";
        assertThatThrownBy(() -> CLUSTER.api().post(undated, Map.of(), JsonNode.class))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.status()).isEqualTo(428));
        String path = undated + "&log_time=" + CLUSTER.status().logTime();
        ExecutorService threads = Executors.newCachedThreadPool();
        AtomicBoolean arriving = new AtomicBoolean(true);
        Future<Integer> sent = threads.submit(() -> {
            int count = 0;
            for (; arriving.get(); count++) {
                biller.backfill(List.of(event("busy", start(large), 1)));
            }
            return count;
        });
        try {
            biller.awaitAdjustments("busy", 2);
            Endpoints all = CLUSTER.endpoints();
            List<Callable<JsonNode>> restates = all.urls().stream()
                    .map(url -> new ClusterApi(new Endpoints(List.of(url), all.token(), null))
                            .withTimeout(Duration.ofMinutes(1)))
                    .<Callable<JsonNode>>map(node -> () -> postUntilDone(node, path))
                    .toList();
            for (Future<JsonNode> restated : threads.invokeAll(restates)) {
                restated.get();
            }
        } finally {
            arriving.set(false);
            threads.shutdown();
        }
        int count = sent.get();

        recorded(restate(large, "bad"));
        assertThat(biller.invoice("busy", large)).isEqualTo(" / calls " + count + " " + 10 * count);
        assertThat(biller.adjustments("busy"))
                .filteredOn(each -> each.reason().equals("restated"))
                .as("v1 billed each event too low, so no difference is negative or changes a count")
                .allMatch(each -> each.count() == 0 && each.sum().signum() > 0);
    }

    private static JsonNode postUntilDone(ClusterApi node, String path) {
        while (true) {
            try {
                return node.post(path, Map.of(), JsonNode.class);
            } catch (ApiException e) {
                assertThat(e.getMessage()).contains("keep arriving");
            }
        }
    }

    @Test
    @Order(3)
    void aBackfillMergesIntoAPeakOrADistinctCountAndRestatingReplacesThem(@TempDir Path folder) throws IOException {
        CLUSTER.done(
                "deploy",
                "wrong",
                "--meters",
                Files.writeString(folder.resolve("a"), METERS.formatted("quota", "session")));
        CLUSTER.done(
                "deploy",
                "right",
                "--meters",
                Files.writeString(folder.resolve("b"), METERS.formatted("running", "user")));
        Window large = biller.rampAndAwaitLarge("wrong");
        user.send(List.of(vm(start(large), 50, 5, "s1", "ann"), vm(start(large).plusSeconds(1), 60, 6, "s2", "ann")));
        user.awaitSealed(large);

        biller.backfill(List.of(vm(start(large).plusSeconds(6), 70, 4, "s2", "bob")));
        biller.awaitAdjustments("vms", 4);
        assertThat(biller.invoice("vms", large)).isEqualTo("peak 2 60, users 2 2 / peak 3 70, users 3 2");

        recorded(restate(large, "right"));
        assertThat(biller.invoice("vms", large)).isEqualTo("peak 2 60, users 2 2 / peak 3 6, users 3 2");
        assertThat(recorded(restate(large, "right"))).isZero();
        List<Adjustments.Adjustment> all = biller.adjustments("vms");
        assertThat(all.get(all.size() - 1).state()).hasToString("{\"members\":[\"ann\",\"bob\"]}");
    }

    /** It uses the versions of the third test. The crowd's members are several times what a piece may hold. */
    @Test
    @Order(6)
    void oneTenantsRowsAreRestatedInPartsAndSoIsALargeDistinctMeter() {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - 1800);
        recorded(restate(large, "wrong"));
        biller.backfill(IntStream.range(0, 600)
                .mapToObj(i -> HttpUser.event(
                        "crowd",
                        "vm",
                        start(large),
                        Map.of("quota", 9, "running", 1, "session", "u" + i, "user", "u" + i)))
                .toList());
        assertThat(biller.invoice("crowd", large)).isEqualTo(" / peak 600 9, users 600 600");

        assertThat(recorded(restate(large, "right"))).isEqualTo(2);
        assertThat(biller.invoice("crowd", large)).isEqualTo(" / peak 600 1, users 600 600");

        recorded(restate(large, "v1"));
        assertThat(CLUSTER.run("export", "--from", start(large), "--to", end(large), "--tenant", "crowd")
                        .exits(0)
                        .stdout())
                .contains("\"vm\",600,0,")
                .doesNotContain("peak", "users");
        int before = biller.adjustments("crowd").size();
        restate(large, "right").exits(0);
        assertThat(biller.invoice("crowd", large)).isEqualTo(" / peak 600 1, users 600 600");
        assertThat(biller.adjustments("crowd").stream()
                        .skip(before)
                        .filter(each -> each.meter().equals("users")))
                .as("each part has the whole meter's value, and lists no members")
                .hasSizeGreaterThan(2)
                .allMatch(each -> each.value().intValueExact() == 600
                        && (each.state() == null || each.state().isNull()));
    }

    private static Map<String, Object> vm(Instant time, int quota, int running, String session, String name) {
        return HttpUser.event(
                "vms", "vm", time, Map.of("quota", quota, "running", running, "session", session, "user", name));
    }

    @Test
    @Order(4)
    void aBackupBringsEveryAdjustmentToANewClusterAtItsPosition(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("history.backup");
        CLUSTER.done("backup", file);
        biller.backfill(List.of(event("second", Instant.parse("2021-01-01T00:00:00Z"), 1)));
        biller.awaitAdjustments("second", 2);
        CLUSTER.done("backup", file);
        assertThat(new HttpUser(CLUSTER.api()).statusOf("/v1/backup/windows?after=0"))
                .as("as an older command asks, which would leave the adjustments out")
                .isEqualTo(409);
        List<Adjustments.Adjustment> saved = biller.adjustments(null);
        Window restated = Window.containing(
                10, biller.adjustments("tenant-0").get(0).start().getEpochSecond());

        try (TestCluster fresh =
                TestCluster.awaitingRestore(Biller.SHARDED.withLedgerShards(1)).start()) {
            fresh.restoreAndConfirm(file);

            Biller restored = new Biller(fresh);
            assertThat(restored.adjustments(null)).isEqualTo(saved);
            assertThat(restored.invoice("tenant-0", restated)).isEqualTo("calls 1 15 / calls 2 3.5");
            assertThatThrownBy(() -> restored.backfill(List.of(event("second", start(restated), 1))))
                    .as("the old cluster may have counted it")
                    .hasMessageContaining("422");
        }
    }

    @Test
    @Order(5)
    void aRestatementThatFailsHalfWayHoldsUpItsInvoicesAndLeavesNothingIfAbandoned(@TempDir Path folder) {
        Window span = Window.containing(600, Instant.now().getEpochSecond() - 7200);
        biller.backfill(List.of(
                event("early", start(span), 1), event("poison", end(span).minusSeconds(1), 1)));
        biller.awaitAdjustments("early", 2);
        biller.awaitAdjustments("poison", 2);
        CLUSTER.done("deploy", "picky", "--jar", CLUSTER.jar(DoublesButFailsOnPoison.class));
        Object[] export = {"export", "--from", start(span), "--to", end(span)};

        restate(span, "picky").exits(3);
        assertThat(CLUSTER.run(export).exits(1).stderr()).contains("has begun and not finished");
        assertThatThrownBy(() -> CLUSTER.api().withPatience(Duration.ZERO).usage("early", 10, start(span), end(span)))
                .hasMessageContaining("has begun and not finished");
        assertThat(biller.invoice("poison", span))
                .as("which it has not touched")
                .isEqualTo(" / calls 1 1");
        assertThat(CLUSTER.run("backup", folder.resolve("backup")).exits(0).stdout())
                .contains("Restating has not finished");
        assertThat(CLUSTER.run("restate", "--from", start(span), "--to", end(span))
                        .exits(2)
                        .stderr())
                .contains("--with");
        CLUSTER.run("restate", "--abandon", "--from", start(span), "--to", end(span))
                .exits(0);
        assertThat(CLUSTER.run(export).exits(0).stdout())
                .contains("\"early\",\"calls\",1,1,", "\"poison\",\"calls\",1,1,");
        assertThat(biller.invoice("early", span)).isEqualTo(" / calls 1 1");
        assertThat(recorded(restate(span, "v1"))).isZero();
    }

    /** It uses the versions of the first and fifth tests. */
    @Test
    @Order(7)
    void oneTenantIsRestatedAloneAndItsNeighbourInTheBucketKeepsItsOwner() {
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "n" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("alone"))
                .findFirst()
                .orElseThrow();
        Window large = Window.containing(10, Instant.now().getEpochSecond() - 10_800);
        Runnable backfill = () -> biller.backfill(Stream.of("alone", neighbour, "poison")
                .map(tenant -> event(tenant, start(large), 1))
                .toList());
        backfill.run();
        assertThat(biller.invoice("alone", large)).isEqualTo(" / calls 1 1");

        assertThat(recorded(restate(large, "picky", "--tenant", "alone"))).isEqualTo(2);
        backfill.run();

        assertThat(biller.invoice("alone", large)).isEqualTo(" / calls 4 4");
        assertThat(biller.invoice(neighbour, large)).isEqualTo(" / calls 2 2");
        assertThat(biller.invoice("poison", large)).isEqualTo(" / calls 2 2");
        recorded(restate(large, "bad"));
        backfill.run();
        assertThat(biller.invoice("alone", large)).isEqualTo(" / calls 3 30");
    }

    public static final class DoublesButFailsOnPoison implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.tenant().equals("poison")) {
                throw new IllegalStateException("no such plan");
            }
            meters.addAsSent();
            meters.addAsSent();
        }
    }
}
