package dev.switchyard.chaos.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.chaos.history.Entry.Surprise;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Verdict;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Posts CloudEvents to each node in turn, dead and frozen ones included: what those hold may arrive much later. */
final class HttpWay implements Sender.Way {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private final Endpoints endpoints;
    private final String path;
    private final History history;
    private final HttpClient http;
    private int node;
    private boolean storedAcks;

    HttpWay(Endpoints endpoints, String path, History history) {
        this.path = path;
        this.endpoints = endpoints;
        this.history = history;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(TIMEOUT)
                .sslContext(endpoints.sslContext())
                .build();
    }

    /** Call it before any use. */
    HttpWay storedAcks(boolean wanted) {
        storedAcks = wanted;
        return this;
    }

    @Override
    public CompletableFuture<Send> send(List<Event> events) {
        node = (node + 1) % endpoints.urls().size();
        int number = node + 1;
        URI url = endpoints.urls().get(node);
        byte[] body =
                Json.encode(events.stream().map(HttpWay::cloudEvent).toList()).copy();
        HttpRequest.Builder begun = HttpRequest.newBuilder(url.resolve(path));
        HttpRequest request = (storedAcks ? begun.header("Prefer", "respond-async") : begun)
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + endpoints.token())
                .header("Content-Type", "application/cloudevents-batch+json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        long beginUs = history.nowUs();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenApply(reply -> noteMissingRetryAfter(reply, beginUs, number))
                .thenApply(reply -> new Send(
                        history.since(beginUs),
                        url.toString(),
                        reply.statusCode(),
                        attempts(events, Json.decode(Bytes.of(reply.body()), JsonNode.class))))
                .exceptionally(failure -> new Send(
                        history.since(beginUs), url.toString(), 0, attempts(events, Json.MAPPER.missingNode())));
    }

    private HttpResponse<byte[]> noteMissingRetryAfter(HttpResponse<byte[]> reply, long beginUs, int number) {
        int status = reply.statusCode();
        if ((status == 429 || status == 503)
                && reply.headers().firstValue("Retry-After").isEmpty()) {
            history.add(new Surprise(history.since(beginUs), number, status + " without Retry-After"));
        }
        return reply;
    }

    private static Map<String, Object> cloudEvent(Event event) {
        Map<String, Object> data = new HashMap<>(Gauge.dataOf(event));
        data.put("value", event.value());
        return Map.of(
                "specversion", "1.0",
                "id", event.identity().id(),
                "source", event.identity().source(),
                "subject", event.identity().tenant(),
                "type", event.identity().meter(),
                "time", event.time().toString(),
                "data", data);
    }

    private static List<Attempt> attempts(List<Event> events, JsonNode reply) {
        List<Attempt> attempts = new ArrayList<>();
        for (Event event : events) {
            JsonNode result = reply.path("results").path(attempts.size());
            String word = result.path("reason").asText(result.path("status").asText("unknown"));
            Instant loggedAt = Instant.parse(result.path(result.has("logged_by") ? "logged_by" : "logged_at")
                    .asText(Instant.EPOCH.toString()));
            attempts.add(new Attempt(
                    event,
                    Verdict.valueOf(word.toUpperCase(Locale.ROOT)),
                    loggedAt.getEpochSecond(),
                    false,
                    result.path("may_have_counted").asBoolean()));
        }
        return attempts;
    }
}
