package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class FullMemoryTest {
    private static final int TENANTS = 2_000;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    private final ClusterApi api = CLUSTER.api();

    @Test
    void aFollowerWithNoMemoryForMoreIdentitiesHoldsNewEventsOffUntilTheOperatorShortensTheSpan() {
        String small = CLUSTER.local().names().get(0);
        CLUSTER.done("drain", small);
        CLUSTER.local().stop(small);
        CLUSTER.local()
                .withJavaOptions(List.of("-Dswitchyard.mostIdentities=" + TENANTS / 2))
                .start(small);
        CLUSTER.local().awaitReady();
        TestCluster.await(
                small + " leads nothing",
                () -> CLUSTER.status().nodes().stream()
                        .anyMatch(node -> node.name().equals(small) && node.leaders() == 0));
        HttpUser user = new HttpUser(api);

        long fewS = user.sendNow("few", TENANTS / 4);
        TestCluster.await("status foresees it", () -> warning().startsWith("At the present rate, " + small));
        assertThat(CLUSTER.status().roomRunsOutAt()).isAfter(CLUSTER.status().logTime());
        user.awaitLogTime(Instant.ofEpochSecond(fewS + 2));
        long sentS = user.sendNow("first", TENANTS);

        TestCluster.await("status says that it is full", () -> warning().startsWith(small + " has no memory"));
        assertThat(warning()).contains("Add nodes", "retention --remember");
        JsonNode sealed = user.awaitSealed(new Window(2, sentS - sentS % 2));
        assertThat(sealed.findValuesAsText("count")).hasSize(TENANTS).containsOnly("1");
        user.awaitLogTime(Instant.ofEpochSecond(sentS + 2 * TestCluster.SMALL.latenessS() + 3));
        assertThat(statusOfSending("second", api.status().logTime())).isEqualTo(429);
        assertThat(user.send(HttpUser.events("first", TENANTS, api.status().logTime())))
                .hasSize(TENANTS)
                .containsOnly("duplicate");

        CLUSTER.done("retention", "--remember", "1s");

        TestCluster.await(
                "events are taken again",
                () -> statusOfSending("second", api.status().logTime()) == 200);
    }

    private String warning() {
        return CLUSTER.status().warnings().stream()
                .filter(warning -> warning.contains("identities"))
                .findAny()
                .orElse("");
    }

    private int statusOfSending(String id, Instant time) {
        try {
            api.post("/v1/events", HttpUser.events(id, 1, time), JsonNode.class);
            return 200;
        } catch (ApiException e) {
            return e.status();
        }
    }
}
