package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Who may change an invoice, in which order, and what the trail says of it. */
@Tag("long")
class RestateAccessTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Biller.SHARDED);

    private final Biller biller = new Biller(CLUSTER);

    @TempDir
    Path folder;

    /** Bills 10 for each event, and takes a second over each until the file {@code signal} exists. */
    public static final class Slow implements Job {
        private Path signal = Path.of("");

        @Override
        public void configure(Map<String, String> settings) {
            signal = Path.of(settings.get("signal"));
        }

        @Override
        public void process(Event event, Meters meters) {
            LockSupport.parkNanos(Files.exists(signal) ? 0 : 1_000_000_000);
            meters.add("calls", BigDecimal.TEN);
        }
    }

    @Test
    void revokingATokenEndsItsRestatement() throws IOException {
        Window large = backfilled("revoked", 600);
        ClusterApi leaver = operator("leaver");
        CompletableFuture<JsonNode> reply = restateSlowly(leaver, large, "slow");

        CLUSTER.done("token", "revoke", "leaver");
        TestCluster.await(
                "its node knows", () -> catchThrowable(() -> leaver.get("/v1/status", JsonNode.class)) != null);
        Files.createFile(folder.resolve("signal"));

        assertThatThrownBy(reply::join).hasMessageContaining("revoked");
        assertThat(biller.invoice("revoked", large)).isEqualTo(" / calls 200 200");
    }

    @Test
    void oneTenantsRestatementDoesNotEndThatOfAll() throws IOException {
        Window large = backfilled("single", 1200);
        CompletableFuture<JsonNode> reply = restateSlowly(operator("cy"), large, "patient");

        ClusterApi otherNode = new ClusterApi(CLUSTER.endpoints().only(1));
        String path = "/v1/restate" + span(large, CLUSTER.status().logTime()) + "&with=v1&tenant=single";
        Throwable single = catchThrowable(() -> otherNode.post(path, Map.of(), JsonNode.class));
        Files.createFile(folder.resolve("signal"));

        assertThat(single)
                .hasMessageContaining("under way for all tenants")
                .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(409));
        reply.join();
        assertThat(biller.invoice("single", large)).isEqualTo(" / calls 200 2000");
    }

    @Test
    void theTrailNamesWhoeverAsksToChangeAnInvoice() {
        Window large = backfilled("trailed", 1800);
        ClusterApi ana = operator("ana");

        ana.post("/v1/restate" + span(large, CLUSTER.status().logTime()) + "&with=v1", Map.of(), JsonNode.class);
        ana.post("/v1/restate/abandon" + span(large, CLUSTER.status().logTime()), Map.of(), JsonNode.class);
        operator("bo").post("/v1/late-events/bill", Map.of(), JsonNode.class);

        assertThat(CLUSTER.api().get("/v1/trail", JsonNode.class).get("entries"))
                .extracting(entry ->
                        entry.get("actor").asText() + " " + entry.get("action").asText())
                .contains("ana restate", "ana restate_abandon", "bo late_events_bill");
        Map<String, String> forged = Map.of("command", "note", "action", "patch", "detail", "v1");
        assertThatThrownBy(() -> ana.post("/v1/commands?revision=1", forged, JsonNode.class))
                .hasMessageContaining("only a node");
    }

    @Test
    void aRequestWhoseSecondDoesNotPassIsNotTaken() {
        Window large = backfilled("unordered", 2400);
        String path = "/v1/restate" + span(large, Instant.now().plusSeconds(3600)) + "&with=v1";

        assertThatThrownBy(() -> operator("di").post(path, Map.of(), JsonNode.class))
                .hasMessageContaining("has not passed");
    }

    private Window backfilled(String tenant, long agoS) {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - agoS);
        biller.backfill(IntStream.range(0, 200)
                .mapToObj(each -> event(tenant, start(large), 1))
                .toList());
        TestCluster.await(
                "all are adjustments",
                () -> biller.user().statusOf(HttpUser.usagePath(tenant, 10, large.startS(), large.endS())) == 200);
        return large;
    }

    private CompletableFuture<JsonNode> restateSlowly(ClusterApi operator, Window large, String version) {
        CLUSTER.done(
                "deploy", version, "--jar", CLUSTER.jar(Slow.class), "--set", "signal=" + folder.resolve("signal"));
        String path = "/v1/restate" + span(large, CLUSTER.status().logTime()) + "&with=" + version;
        CompletableFuture<JsonNode> reply = CompletableFuture.supplyAsync(
                () -> operator.post(path, Map.of(), JsonNode.class), task -> new Thread(task).start());
        TestCluster.await(
                "it has begun",
                () -> !CLUSTER.api().get("/v1/restate", JsonNode.class).isEmpty());
        return reply;
    }

    private static ClusterApi operator(String name) {
        String token = CLUSTER.done("token", "create", name, "--role", "operate")
                .get("token")
                .asText();
        ClusterApi api =
                new ClusterApi(new Endpoints(CLUSTER.endpoints().only(0).urls(), token, null));
        TestCluster.await(
                "its node knows it", () -> catchThrowable(() -> api.get("/v1/status", JsonNode.class)) == null);
        return api.withTimeout(Duration.ofMinutes(3));
    }

    private static String span(Window large, Instant sent) {
        return "?from=" + start(large) + "&to=" + end(large) + "&log_time=" + sent;
    }
}
