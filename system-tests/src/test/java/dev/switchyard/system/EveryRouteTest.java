package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Hundreds of readers on every path of the OpenAPI document, one path at a time and then all together, end no node with a small heap. */
@Tag("long")
class EveryRouteTest {
    private static final int READERS = 300;
    private static final int TENANTS = 5_000;

    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, Settings.of(List.of(2L), 10, 5, 1, 2)).withJavaOptions("-Xmx192m");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void noNumberOfReadersEndsANode() throws IOException {
        Instant start = fillEveryList();
        String work = CLUSTER.done("audit", "2s", start, "--no-wait").get("id").asText();
        List<String> calls = CLUSTER.api()
                .get("/openapi.json", JsonNode.class)
                .get("paths")
                .propertyStream()
                .filter(path -> path.getValue().has("get"))
                .map(path -> widest(path.getKey().replace("{id}", work), start))
                .toList();

        for (String call : calls) {
            assertAnswered(Collections.nCopies(READERS, call));
        }
        assertAnswered(Collections.nCopies(READERS / calls.size(), calls).stream()
                .flatMap(List::stream)
                .toList());

        assertThat(CLUSTER.local().names())
                .allMatch(name -> CLUSTER.local().pid(name).isPresent());
    }

    /** Returns the start of a sealed window with many rows and adjustments. */
    private Instant fillEveryList() {
        Instant start = Instant.ofEpochSecond(
                Window.containing(2, CLUSTER.status().logTime().getEpochSecond())
                        .startS());
        send("?backfill=true", "in-time", start);
        CLUSTER.run("export", "--from", start, "--to", start.plusSeconds(2), "--wait", "2m")
                .exits(0);
        send("?backfill=true", "backfill", start);
        send("", "late", start);
        send("", "early", start.plusSeconds(3600));
        return start;
    }

    private void send(String query, String kind, Instant time) {
        List<Map<String, Object>> events = IntStream.range(0, TENANTS)
                .mapToObj(tenant -> HttpUser.event(
                        tenant % 2 == 0 ? "acme" : "t" + tenant,
                        kind + tenant + "x".repeat(80),
                        time,
                        Map.of("value", 1)))
                .toList();
        HttpRequest request = request("/v1/events" + query)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(events).copy()))
                .build();
        TestCluster.await(
                "all have verdicts",
                () -> Set.of(200, 422).contains(statusOf(request).join()));
    }

    /** The call of a path that reads the most. */
    private static String widest(String path, Instant start) {
        String span = "from=" + start + "&to=" + start.plusSeconds(2);
        String all = "after=0&through=" + Long.MAX_VALUE;
        String query = switch (path) {
            case "/v1/tenants/{tenant}/usage", "/v1/invoice-standing" -> span;
            case "/v1/usage" -> "tenant=acme&" + span;
            case "/v1/tenants/{tenant}/events" -> "limit=10000&" + span;
            case "/v1/tenant-events" -> "tenant=acme&limit=10000&" + span;
            case "/v1/changes", "/v1/adjustments", "/v1/trail", "/v1/late-events", "/v1/refused-events" ->
                "limit=10000";
            case "/v1/windows/{size}/{start}/adjusted-rows", "/v1/windows/{size}/{start}/levels" ->
                "tenant=acme&through=0&restatements=0";
            case "/v1/backup/windows" -> all + "&format=" + BackupFormat.FORMAT;
            case "/v1/backup/adjustments" -> all;
            case "/v1/backup/identities" -> "log=0";
            default -> "";
        };
        return path.replace("{size}", "2s").replace("{start}", start.toString()).replace("{tenant}", "acme") + "?"
                + query;
    }

    /** A refusal for want of a turn is an answer. A mistake in the call is not, since it would read nothing. */
    private void assertAnswered(List<String> calls) {
        List<CompletableFuture<Integer>> statuses =
                calls.stream().map(call -> statusOf(request(call).build())).toList();
        for (int i = 0; i < calls.size(); i++) {
            String call = calls.get(i);
            assertThat(statuses.get(i).join()).as(call).isIn(Set.of(200, 409, 429, 503));
        }
    }

    private static HttpRequest.Builder request(String call) {
        return HttpRequest.newBuilder(CLUSTER.endpoints().urls().get(0).resolve(call))
                .header("Authorization", "Bearer " + CLUSTER.endpoints().token());
    }

    /** It is 0 if there was no reply. */
    private CompletableFuture<Integer> statusOf(HttpRequest request) {
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode)
                .exceptionally(none -> 0);
    }
}
