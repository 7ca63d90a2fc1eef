package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class OperatorCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @Test
    void eachCommandOfARampIsSafeToRunAgain() {
        twice("deploy", "v2", "--set", "scale=1000");
        CLUSTER.run("deploy", "v2", "--set", "scale=7").exits(1);
        assertThat(CLUSTER.run("ramp", "plan", "v2").exits(0).stdout()).contains("2s WINDOWS FROM", "v1 can retire");

        JsonNode step = twice("ramp", "set", "v2", "25%", "--by", "buckets");
        assertThat(Instant.parse(step.path("effective_from").asText()).getEpochSecond())
                .isEven();
        assertThat(CLUSTER.run("status").exits(0).stdout())
                .containsPattern("v2 +active +25% +1024 .* stock scale=1000");
        CLUSTER.run("retire", "v2").exits(1);
        CLUSTER.run("ramp", "set", "v2", "101").exits(2);
        CLUSTER.run("ramp", "set", "v9", "5").exits(1);
        twice("patch", "v2", "--like", "v1");

        assertThat(twice("rollback").path("epoch").asLong())
                .isGreaterThan(step.path("epoch").asLong());
        CLUSTER.run("ramp", "status", "--watch").exits(1);

        twice("ramp", "start", "v2", "--steps", "10,100", "--over", "10m");
        twice("ramp", "pause");
        assertThat(CLUSTER.done("ramp", "status").at("/ramp/paused").asBoolean())
                .isTrue();
        CLUSTER.done("ramp", "resume");
        CLUSTER.done("ramp", "resume");
        twice("rollback");

        List<String> actions = CLUSTER.done("trail").findValuesAsText("action");
        assertThat(actions)
                .containsOnlyOnce("patch")
                .filteredOn("rollback"::equals)
                .hasSize(2);
    }

    @Test
    void anAuditShowsWhatAnotherVersionWouldBillAndChangesNothing() throws Exception {
        CLUSTER.done("deploy", "tenfold", "--set", "scale=10");
        Instant now = Instant.now();
        try (SwitchyardClient client = SwitchyardClient.builder()
                .url(CLUSTER.endpoints().urls().get(0).toString())
                .token(CLUSTER.endpoints().token())
                .connect()) {
            for (int i = 1; i <= 20; i++) {
                client.send(UsageEvent.of(i % 2 == 0 ? "even" : "odd\033[2J", "calls", "test", "id-" + i, now, i));
            }
        }
        Window window = Window.containing(2, now.getEpochSecond());
        Instant start = Instant.ofEpochSecond(window.startS());
        WindowTotals before = CLUSTER.api().window(window, null, Duration.ofMinutes(1));

        JsonNode same = CLUSTER.done("audit", "2s", start);
        assertThat(same.path("rows").asInt()).isEqualTo(2);
        assertThat(same.path("differences")).isEmpty();
        assertThat(same.at("/owned_buckets/v1").asInt()).isPositive();

        JsonNode other = CLUSTER.done("audit", "2s", start, "--version", "tenfold", "--tenant", "even");
        assertThat(other.path("differences")).hasSize(1);
        assertThat(other.path("rows").asInt())
                .as("the node compares only that tenant")
                .isOne();
        assertThat(other.at("/differences/0/owner_sum").asText()).isEqualTo("110");
        assertThat(other.at("/differences/0/other_sum").asText()).isEqualTo("1100");
        assertThat(CLUSTER.run("audit", "2s", start, "--version", "tenfold")
                        .exits(0)
                        .stdout())
                .contains("2 differences in 2 rows", "odd\\u001b[2J")
                .doesNotContain("\033");

        WindowTotals after = CLUSTER.api().window(window, null, Duration.ZERO);
        assertThat(after.totals()).isEqualTo(before.totals());
        assertThat(after.state().version()).isEqualTo(before.state().version());
        CLUSTER.run("audit", "2s", start.plusSeconds(3600)).exits(1);
        CLUSTER.run("audit", "2s", start.plusSeconds(1)).exits(2);
    }

    @Test
    void aFileThatIsNoJobIsAWrongCall() {
        assertThat(CLUSTER.run("deploy", "bad", "--jar", "pom.xml").exits(2).stderr())
                .contains("not a jar");
        assertThat(CLUSTER.run("deploy", "bad", "--jar", "absent.jar").exits(2).stderr())
                .contains("no such file");
    }

    @Test
    void aTokenAllowsOnlyItsRoleAndOnlyUntilItIsRevoked() {
        String token = CLUSTER.done("token", "create", "edge", "--role", "ingest")
                .path("token")
                .asText();
        CLUSTER.run("token", "create", "edge", "--role", "operate").exits(1);
        assertThat(CLUSTER.run("token", "list").stdout())
                .containsPattern("edge +ingest")
                .doesNotContain(token);

        ClusterApi edge = new ClusterApi(new Endpoints(CLUSTER.endpoints().urls(), token, null));
        TestCluster.await("the token works", () -> httpStatus(edge::status) == 200);
        assertThat(httpStatus(() -> edge.post("/v1/commands", Map.of("command", "rollback"), JsonNode.class)))
                .isEqualTo(403);

        twice("token", "revoke", "edge");
        TestCluster.await("the token is refused", () -> httpStatus(edge::status) == 401);
    }

    @Test
    void aCommandGoesPastAFrozenNode() {
        CLUSTER.local().signal("node-1", "STOP");
        try {
            // If it led control, a command sent before the election ends has an unknown outcome.
            ClusterApi second = new ClusterApi(CLUSTER.endpoints().only(1));
            TestCluster.await(
                    "node-1 is seen to be down",
                    () -> second.get("/v1/status", JsonNode.class)
                            .findValuesAsText("up")
                            .contains("false"));
            assertThat(CLUSTER.done("retention", "--log", "2h").path("log_s").asLong())
                    .isEqualTo(7200);
        } finally {
            CLUSTER.local().signal("node-1", "CONT");
        }
        CLUSTER.local().awaitReady();
    }

    private static JsonNode twice(Object... command) {
        JsonNode first = CLUSTER.done(command);
        assertThat(CLUSTER.done(command))
                .as("the reply to %s again", List.of(command))
                .isEqualTo(first);
        return first;
    }

    private static int httpStatus(Runnable call) {
        try {
            call.run();
            return 200;
        } catch (ApiException e) {
            return e.status();
        }
    }
}
