package dev.switchyard.system;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/** Asks for stored acks over HTTP. */
record StoringUser(TestCluster cluster) {
    private static final int TENANTS = 100;
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Its own tenants' totals are checked when it finishes. */
    Load startLoad() {
        return Load.start(
                cluster.endpoints(),
                new LoadPlan(new Shape().prefix("load").tenants(300))
                        .via(LoadPlan.Via.HTTP)
                        .acks(Acks.STORED)
                        .rate(1000));
    }

    /** Until that node answers a request for every log as stored whole, with a {@code logged_by} of that time or later. */
    void awaitStored(String node, Instant time) {
        TestCluster.await(node + " stores at " + time, () -> {
            List<String> loggedBy = json(post(
                            node, HttpUser.events(UUID.randomUUID().toString(), TENANTS, Instant.now())))
                    .findValuesAsText("logged_by");
            return loggedBy.size() == TENANTS && !Instant.parse(loggedBy.get(0)).isBefore(time);
        });
    }

    HttpResponse<String> post(String node, List<?> events) {
        URI url = cluster.endpoints().urls().get(cluster.local().names().indexOf(node));
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/v1/events"))
                .timeout(Duration.ofMinutes(1))
                .header("Authorization", "Bearer " + cluster.endpoints().token())
                .header("Content-Type", "application/json")
                .header("Prefer", "wait=5, Respond-Async")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(events).copy()))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    static JsonNode json(HttpResponse<String> reply) {
        return Json.decode(Bytes.utf8(reply.body()), JsonNode.class);
    }
}
