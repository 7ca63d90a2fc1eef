package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.BatchResult;
import dev.switchyard.client.ClientBuilder;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SendResult;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The ways to ask for stored acks other than the header: the Java client, {@code send}, and a token. */
@Tag("long")
class StoringSendersTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 600, 5, 1, 3));

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Instant time = Instant.now().minusSeconds(2);

    @BeforeEach
    void openEveryInbox() {
        CLUSTER.local().up();
        TestCluster.await(
                "every node stores",
                () -> IntStream.range(0, 3)
                                .filter(node -> post(node, CLUSTER.endpoints().token(), "?acks=stored") == 202)
                                .count()
                        == 3);
    }

    @Test
    void whatNoInboxMayTakeGetsItsUsualVerdictInItsPlace() throws Exception {
        Encoder unchecked = new Encoder();
        Bytes name = Bytes.utf8("mixed");
        long nanos = EventFormat.nanos(time.getEpochSecond(), 0);
        EventFormat.write(unchecked, nanos, name, name, name, name, new Amount(), Bytes.utf8("{\"data\":"));
        EventBatch batch = new EventBatch()
                .add(event("mixed", "late", time.minusSeconds(3600)))
                .add(event("", "nameless", time))
                .add(event("mixed", "sound", time).withData(Map.of("region", "eu")))
                .addEncoded(unchecked.bytes())
                .add(event("mixed", "early", time.plusSeconds(3600)));

        BatchResult result;
        try (SwitchyardClient client = builder().storedAcks(true).connect()) {
            result = client.send(batch).join();
        }

        assertThat(IntStream.range(0, 5).mapToObj(result::verdict))
                .containsExactly(Verdict.TOO_LATE, Verdict.INVALID, Verdict.STORED, Verdict.INVALID, Verdict.TOO_EARLY);
        assertThat(result.get(2).loggedBy())
                .isBetween(time, CLUSTER.status().logTime().plusSeconds(2));
        assertThat(result.problem(3)).contains("data");
        Events.awaitCurrent(CLUSTER, time, result.get(2).loggedBy());
        assertThat(Events.totals(CLUSTER, "mixed", time)).containsExactly("calls 1 1");
    }

    @Test
    void eventsSentTwiceWhileANodeIsFrozenAndThenKilledCountOnce() throws Exception {
        String node = CLUSTER.local().names().get(1);
        List<CompletableFuture<SendResult>> results = new ArrayList<>();
        try (SwitchyardClient client = builder().storedAcks(true).connect()) {
            for (int round = 0; round < 60; round++) {
                if (round == 20) {
                    CLUSTER.local().signal(node, "STOP");
                } else if (round == 40) {
                    CLUSTER.local().kill(node);
                }
                for (int id = round * 50; id < round * 50 + 100; id++) {
                    results.add(client.send(event("twice", "id-" + id, time)));
                }
                client.flush();
            }
        }

        assertThat(results).map(CompletableFuture::join).allMatch(SendResult::isCounted);
        assertThat(results.get(0).join().verdict()).isEqualTo(Verdict.STORED);
        Events.awaitCurrent(CLUSTER, time, Instant.now().plusSeconds(2));
        assertThat(Events.totals(CLUSTER, "twice", time)).containsExactly("calls 3050 3050");
    }

    @Test
    void sendCountsWhatWasStored(@TempDir Path dir) throws IOException {
        Path file = Files.write(
                dir.resolve("events.jsonl"),
                IntStream.range(0, 500)
                        .mapToObj(id -> Events.json("filed", "calls", id, time, 1))
                        .toList());

        assertThat(CLUSTER.done("send", file, "--acks=stored").get("stored").asLong())
                .isEqualTo(500);

        Events.awaitCurrent(CLUSTER, time, Instant.now().plusSeconds(2));
        assertThat(CLUSTER.done("send", file, "--acks=stored", "--backfill")
                        .get("duplicate")
                        .asLong())
                .isEqualTo(500);
        assertThat(Events.totals(CLUSTER, "filed", time)).containsExactly("calls 500 500");
    }

    @Test
    void aTokensDefaultYieldsToTheQueryAndNeverReachesAJavaProgram() throws Exception {
        String token = CLUSTER.done("token", "create", "edge", "--role=ingest", "--acks=stored")
                .get("token")
                .asText();

        assertThat(post(0, token, "")).isEqualTo(202);
        assertThat(post(0, token, "?acks=judged")).isEqualTo(200);
        assertThat(post(0, token, "?acks=soon")).isEqualTo(400);
        assertThat(post(0, CLUSTER.endpoints().token(), "")).isEqualTo(200);
        try (SwitchyardClient client = builder().token(token).connect()) {
            assertThat(client.send(event("java", "1", time)).join().verdict()).isEqualTo(Verdict.ACCEPTED);
        }
        JsonNode listed = CLUSTER.done("token", "list").get("tokens").get(0);
        assertThat(listed).hasToString("{\"name\":\"edge\",\"role\":\"ingest\",\"acks\":\"stored\"}");
    }

    private static ClientBuilder builder() {
        return SwitchyardClient.builder().endpoints(CLUSTER.endpoints());
    }

    private static UsageEvent event(String tenant, String id, Instant at) {
        return UsageEvent.of(tenant, "calls", "test", id, at, 1);
    }

    private int post(int node, String token, String query) {
        HttpRequest request = HttpRequest.newBuilder(
                        CLUSTER.endpoints().urls().get(node).resolve("/v1/events" + query))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(Events.json("probe", "calls", 0, time, 1)))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }
}
