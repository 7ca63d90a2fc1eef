package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.SendResult;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One batch is sent again and again, while the cluster has less and less memory for it. No log is retained. */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LongMemoryTest {
    private static final int TENANTS = 20_000;

    private static final long LATENESS_S = 8;

    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, new Settings(List.of(2L), LATENESS_S, 1, 1, 1, 1, 1), new Retention(0, Map.of()), false);

    private static Instant sent;

    private final HttpUser user = new HttpUser(CLUSTER.api());

    @BeforeAll
    static void sendAndOutlastLateness() {
        HttpUser user = new HttpUser(CLUSTER.api());
        sent = Instant.ofEpochSecond(user.sendNow("first", TENANTS));
        user.awaitLogTime(sent.plusSeconds(2 * LATENESS_S));
    }

    @Test
    @Order(1)
    void longAfterLatenessAResendIsADuplicateWithItsOldTimeOrANewOne() {
        assertThat(resend(sent)).containsOnly("duplicate");
        Instant now = CLUSTER.status().logTime();
        assertThat(resend(now)).containsOnly("duplicate");

        assertThat(user.get(Window.containing(2, now.getEpochSecond()), "?wait=20s")
                        .get("totals"))
                .isEmpty();
        assertThat(user.awaitSealed(Window.containing(2, sent.getEpochSecond())).findValuesAsText("count"))
                .hasSize(TENANTS)
                .containsOnly("1");
        assertThat(CLUSTER.done("late").get("events")).isEmpty();
        assertThat(CLUSTER.status().rememberedSince()).isBeforeOrEqualTo(sent);
        assertThat(sendOne("never").mayHaveCounted()).isFalse();
    }

    @Test
    @Order(2)
    void withNoMemoryToSpareItIsFoundOnDiskWhateverItsTimeEvenAfterEveryDiskWasReplaced() throws IOException {
        // A duplicate with a later time renews its identity, which takes room.
        long held = (long) CLUSTER.metric("switchyard_identities").max().orElseThrow();
        for (String node : CLUSTER.local().names()) {
            CLUSTER.local().kill(node);
            Folders.delete(CLUSTER.local().data(node));
            CLUSTER.local()
                    .withJavaOptions(List.of("-XX:TieredStopAtLevel=1", "-Dswitchyard.mostIdentities=" + (held + 100)))
                    .start(node);
            CLUSTER.local().awaitReady();
        }
        IdentitiesOnDiskTest.awaitIndexes(CLUSTER);

        SendResult never = sendOne("never");
        assertThat(never.verdict()).isEqualTo(Verdict.TOO_LATE);
        assertThat(never.mayHaveCounted()).isFalse();
        // As from a dead letter, whose sender has since had the event accepted with a new time.
        assertThat(user.send("/v1/events?backfill=true", HttpUser.events("first", TENANTS, sent.minusSeconds(3600))))
                .containsOnly("duplicate");
        assertThat(resend(sent)).containsOnly("duplicate");
        // This one comes last, since it renews the identities in memory.
        assertThat(resend(CLUSTER.status().logTime())).containsOnly("duplicate");
        assertThat(CLUSTER.status().rememberedSince()).isBeforeOrEqualTo(sent);
        assertThat(CLUSTER.status().certainSince()).isNull();
    }

    @Test
    @Order(3)
    void onceItIsForgottenEveryAnswerSaysThatItMayHaveCountedAlsoAfterARestart() throws Exception {
        assertThat(CLUSTER.done("retention", "--remember", "1s")
                        .get("remember_s")
                        .asInt())
                .isOne();
        TestCluster.await("it is forgotten", () -> sendOne("first").mayHaveCounted());
        TestCluster.await("status says so", () -> CLUSTER.status().certainSince() != null);
        assertThat(CLUSTER.status().certainSince()).isAfter(sent);
        CLUSTER.local().killAll();
        CLUSTER.local().up();

        SendResult again = sendOne("first");
        assertThat(again.verdict() == Verdict.DUPLICATE || again.mayHaveCounted())
                .isTrue();
        TestCluster.await("it is forgotten", () -> sendOne("first").mayHaveCounted());
        JsonNode result = post(HttpUser.events("first", 1, sent)).at("/results/0");
        assertThat(result.get("reason").asText()).isEqualTo("too_late");
        assertThat(result.get("may_have_counted").asBoolean()).isTrue();
        assertThat(CLUSTER.done("late").get("events").valueStream())
                .filteredOn(event -> event.toString().contains("\"first\""))
                .singleElement()
                .matches(event -> event.get("may_have_counted").asBoolean());
    }

    private List<String> resend(Instant time) {
        return user.send(HttpUser.events("first", TENANTS, time));
    }

    private static JsonNode post(List<?> events) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        CLUSTER.endpoints().urls().get(0).resolve("/v1/events"))
                .header("Authorization", "Bearer " + CLUSTER.endpoints().token())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(events).copy()))
                .build();
        HttpResponse<String> reply = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).isEqualTo(422);
        return Json.MAPPER.readTree(reply.body());
    }

    private static SendResult sendOne(String id) {
        try (SwitchyardClient client = SwitchyardClient.builder()
                .urls(CLUSTER.endpoints().urls().stream().map(URI::toString).toList())
                .token(CLUSTER.endpoints().token())
                .connect()) {
            return client.send(UsageEvent.of("tenant-0", "calls", "test", id, sent, BigDecimal.ONE))
                    .join();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
