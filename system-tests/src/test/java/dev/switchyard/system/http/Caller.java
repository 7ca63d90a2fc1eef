package dev.switchyard.system.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/** Calls one node with one token, and checks every reply against the OpenAPI document that the cluster serves. */
record Caller(int node, String token) {
    static final TestCluster CLUSTER = HttpApiTest.CLUSTER;

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static JsonNode document;

    record Reply(int status, String body) {
        JsonNode json() {
            return Json.decode(Bytes.of(body.getBytes(UTF_8)), JsonNode.class);
        }

        /** For each event its reason if it was refused, or else its status. */
        List<String> verdicts() {
            return json().get("results")
                    .valueStream()
                    .map(result ->
                            result.path("reason").asText(result.get("status").asText()))
                    .toList();
        }
    }

    static Caller operator() {
        return new Caller(0, CLUSTER.endpoints().token());
    }

    static String event(String tenant, String source, String meter, String id, Object time, String value) {
        return "{\"specversion\":\"1.0\",\"subject\":%s,\"source\":\"%s\",\"type\":\"%s\",\"id\":\"%s\",\"time\":\"%s\",\"data\":{\"value\":%s}}"
                .formatted(Json.MAPPER.valueToTree(tenant), source, meter, id, time, value);
    }

    static String event(String tenant, Object time, String value) {
        return event(tenant, "edge", "calls", UUID.randomUUID().toString(), time, value);
    }

    /** The start of the present smallest window. */
    static Instant now() {
        return Instant.ofEpochSecond(
                Window.containing(CLUSTER.settings().smallestS(), Instant.now().getEpochSecond())
                        .startS());
    }

    static synchronized JsonNode document() {
        if (document == null) {
            document = CLUSTER.api().get("/openapi.json", JsonNode.class);
            // Closed, so that a field that the server adds fails a test until it is described.
            document.findParents("properties")
                    .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
        }
        return document;
    }

    URI url() {
        return CLUSTER.endpoints().urls().get(node);
    }

    Caller through(int otherNode) {
        return new Caller(otherNode, token);
    }

    Reply get(String path) {
        return call("GET", path, Map.of(), new byte[0]);
    }

    Reply post(String path, String contentType, String body) {
        return call("POST", path, Map.of("Content-Type", contentType), body.getBytes(UTF_8));
    }

    Reply send(String... events) {
        return post("/v1/events", "application/cloudevents-batch+json", "[" + String.join(",", events) + "]");
    }

    Reply command(Command command) {
        return post(
                "/v1/commands?revision=" + CLUSTER.status().revision(),
                "application/json",
                new String(Json.encode(command).copy(), UTF_8));
    }

    /** A tenant's rows as "meter count sum", once the window counts all that has been accepted so far. */
    List<String> totals(String tenant, Instant start) {
        Instant sent = Instant.now();
        String path = "/v1/windows/2s/" + start + "?wait=10s&tenant=" + ClusterApi.escape(tenant);
        TestCluster.await(
                "the window is current",
                () -> Instant.parse(get(path).json().path("as_of").asText(sent.toString()))
                        .isAfter(sent));
        return get(path)
                .json()
                .get("totals")
                .valueStream()
                .map(row -> row.get("meter").asText() + " " + row.get("count") + " "
                        + row.get("sum").textValue())
                .toList();
    }

    Reply call(String method, String path, Map<String, String> headers, byte[] body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url().resolve(path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        HttpResponse<String> response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        Reply reply = new Reply(response.statusCode(), response.body());
        checkAgainstDocument(method, response, reply);
        return reply;
    }

    private static void checkAgainstDocument(String method, HttpResponse<?> response, Reply reply) {
        String path = response.uri().getRawPath();
        JsonNode responses = document()
                .get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError(path + " is not in the OpenAPI document"))
                .getValue()
                .at("/" + method.toLowerCase(Locale.ROOT) + "/responses");
        JsonNode described = responses.has(String.valueOf(reply.status()))
                ? responses.get(String.valueOf(reply.status()))
                : document().at("/components/responses/Problem");
        String type =
                response.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
        assertThat(described.get("content").has(type))
                .as("%s answers %s as %s", path, reply.status(), type)
                .isTrue();
        if (type.endsWith("json") && !path.equals("/openapi.json")) {
            ObjectNode schema = described.get("content").get(type).get("schema").deepCopy();
            schema.set("components", document().get("components"));
            assertThat(SCHEMAS.getSchema(schema).validate(reply.json()))
                    .as("%s: %s", path, reply.body())
                    .isEmpty();
        }
    }
}
