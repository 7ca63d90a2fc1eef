package dev.switchyard.system.connect;

import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Events for the connectors' tests, and what the cluster made of them. */
final class Events {
    private Events() {}

    static String json(String tenant, String meter, Object id, Instant time, Object value) {
        return "{\"specversion\":\"1.0\",\"id\":\"%s\",\"source\":\"test\",\"subject\":%s,\"type\":%s,\"time\":\"%s\",\"data\":{\"value\":%s}}"
                .formatted(id, Json.MAPPER.valueToTree(tenant), Json.MAPPER.valueToTree(meter), time, value);
    }

    static void send(TestCluster cluster, String... events) throws IOException {
        cluster.done("send", Files.write(cluster.dir().resolve("events.jsonl"), List.of(events)));
    }

    static Window window(Instant time) {
        return Window.containing(2, time.getEpochSecond());
    }

    /** Waits until the time's window counts all that has been accepted so far. */
    static void awaitCurrent(TestCluster cluster, Instant time) {
        awaitCurrent(cluster, time, Instant.now());
    }

    /** Until the window counts all that was logged by {@code now}. */
    static void awaitCurrent(TestCluster cluster, Instant time, Instant now) {
        var api = cluster.api();
        TestCluster.await("the window is current", () -> {
            var state = api.window(window(time), "-", Duration.ofSeconds(5)).state();
            return state.sealed() || (state.isFinal() && state.asOf().isAfter(now));
        });
    }

    /** Each row as "meter count sum". */
    static List<String> totals(TestCluster cluster, String tenant, Instant time) {
        awaitCurrent(cluster, time);
        return cluster.api().window(window(time), tenant, Duration.ZERO).totals().stream()
                .map(row -> row.meter() + " " + row.count() + " " + row.sum().toPlainString())
                .toList();
    }
}
