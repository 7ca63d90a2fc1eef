package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Sends and reads as a user of the HTTP API does, for tests that compare whole replies. */
record HttpUser(ClusterApi api) {
    /** One event with the value 1.5 for each of so many tenants. */
    static List<Map<String, Object>> events(String id, int tenants, Instant time) {
        return IntStream.range(0, tenants)
                .mapToObj(i -> event(id, "tenant-" + i, "calls", time, Map.of("value", "1.5")))
                .toList();
    }

    /** With a fresh id. */
    static Map<String, Object> event(String tenant, String type, Instant time, Map<String, ?> data) {
        return event(UUID.randomUUID().toString(), tenant, type, time, data);
    }

    static Map<String, Object> event(String id, String tenant, String type, Instant time, Map<String, ?> data) {
        return Map.of(
                "specversion",
                "1.0",
                "id",
                id,
                "source",
                "test",
                "subject",
                tenant,
                "type",
                type,
                "time",
                time.toString(),
                "data",
                data);
    }

    /** Sends until every event has a verdict, and returns those. Fails if one is refused. */
    List<String> send(List<?> events) {
        return send("/v1/events", events);
    }

    List<String> send(String path, List<?> events) {
        return send(path, events, () -> {});
    }

    void sendNew(List<?> events) {
        sendNew("/v1/events", events, "accepted");
    }

    void backfillNew(List<?> events) {
        sendNew("/v1/events?backfill=true", events, "adjusted");
    }

    /** Each must get that status. Only after a try that had no verdict may it be a duplicate. */
    private void sendNew(String path, List<?> events, String status) {
        List<String> right = new ArrayList<>(List.of(status));
        assertThat(send(path, events, () -> right.add("duplicate")))
                .hasSameSizeAs(events)
                .isSubsetOf(right);
    }

    private List<String> send(String path, List<?> events, Runnable onRetry) {
        List<String> statuses = new ArrayList<>();
        TestCluster.await("the events have verdicts", () -> {
            try {
                return statuses.addAll(api.post(path, events, JsonNode.class).findValuesAsText("status"));
            } catch (ApiException e) {
                assertThat(e.status()).as(e.getMessage()).isIn(0, 429, 503);
                onRetry.run();
                return false;
            }
        });
        return statuses;
    }

    /** Sends {@link #events} at the present log time, and returns that. */
    long sendNow(String id, int tenants) {
        Instant now = api.status().logTime();
        send(events(id, tenants, now));
        return now.getEpochSecond();
    }

    JsonNode get(String path) {
        return api.get(path, JsonNode.class);
    }

    JsonNode get(Window window, String query) {
        return get(ClusterApi.path(window) + query);
    }

    int statusOf(String path) {
        try {
            get(path);
            return 200;
        } catch (ApiException e) {
            return e.status();
        }
    }

    void awaitLogTime(Instant time) {
        TestCluster.await("log time is " + time, () -> !api.status().logTime().isBefore(time));
    }

    JsonNode awaitSealed(Window window) {
        TestCluster.await(
                window + " is sealed",
                () -> get(window, "?tenant=-").path("sealed").asBoolean());
        return get(window, "");
    }

    static String usagePath(String tenant, long sizeS, long fromS, long toS) {
        return "/v1/tenants/%s/usage?window=%ss&from=%s&to=%s"
                .formatted(tenant, sizeS, Instant.ofEpochSecond(fromS), Instant.ofEpochSecond(toS));
    }
}
