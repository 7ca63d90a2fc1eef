package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class EventsBehindANumberTest {
    /** An event of the present stays in time for ten minutes, and a tenant's lie in all three logs. */
    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, Settings.of(List.of(2L, 10L), 600, 5, 1, 3).withSpread(3));

    @Test
    void aTenantListsItsOwnEventsUntilTheLogIsTrimmed() {
        Biller biller = new Biller(CLUSTER);
        Instant now = CLUSTER.status().logTime();
        Instant from = now.minusSeconds(3600);
        List<Map<String, Object>> sent = IntStream.range(0, 50)
                .mapToObj(i -> Biller.event(i % 2 == 0 ? "acme" : "rival", i < 10 ? from : now, i))
                .toList();
        biller.backfill(sent);
        String token = CLUSTER.done("token", "create", "acme", "--role", "read", "--tenant", "acme")
                .get("token")
                .asText();
        HttpUser acme =
                new HttpUser(new ClusterApi(new Endpoints(CLUSTER.endpoints().urls(), token, null)));
        String span = "/events?from=" + from + "&to=" + now.plusSeconds(1);

        List<JsonNode> listed = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = acme.get("/v1/tenants/acme" + span + "&limit=4" + after);
            page.get("events").forEach(listed::add);
            after = page.has("next") ? "&after=" + page.get("next").asText() : null;
        }

        assertThat(listed)
                .map(each -> each.get("event"))
                .containsExactlyInAnyOrderElementsOf(sent.stream()
                        .filter(event -> event.get("subject").equals("acme"))
                        .map(Json.MAPPER::<JsonNode>valueToTree)
                        .toList());
        assertThat(listed)
                .filteredOn(each -> each.get("status").asText().equals("adjusted"))
                .hasSize(5);
        Object[] command = {"events", "--tenant", "acme", "--from", from, "--to", now.plusSeconds(1)};
        assertThat(CLUSTER.run(command).exits(0).stdout().lines())
                .containsExactlyElementsOf(
                        listed.stream().map(JsonNode::toString).toList());
        assertThat(CLUSTER.done(command)).containsExactlyElementsOf(listed);
        assertThat(acme.get("/v1/tenants/acme" + span + "&id=" + sent.get(2).get("id"))
                        .get("events"))
                .hasSize(1);
        assertThat(acme.statusOf("/v1/tenants/rival" + span)).isEqualTo(403);
        assertThat(acme.statusOf("/v1/tenants/acme" + span + "&after=9-0-0-0")).isEqualTo(400);

        CLUSTER.done("retention", "--log", "1s");
        TestCluster.await("the log is trimmed", () -> acme.statusOf("/v1/tenants/acme" + span) == 410);
    }
}
