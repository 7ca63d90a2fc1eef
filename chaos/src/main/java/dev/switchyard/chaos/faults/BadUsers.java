package dev.switchyard.chaos.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** Users of the cluster under test who make ordinary mistakes. Nobody checks their totals, only everyone else's. */
final class BadUsers {
    private static final int REQUESTS = 60;
    private static final int EVENTS_A_REQUEST = 5_000;
    private static final int STALLED_READERS = 40;

    private final ClusterApi api;
    private final String token;
    private final SplittableRandom random;

    BadUsers(Endpoints endpoints, SplittableRandom random) {
        api = new ClusterApi(endpoints).withPatience(Duration.ofSeconds(30));
        token = endpoints.token();
        this.random = random;
    }

    /** Sends a UUID as each event's meter or tenant. Returns the smallest window that got them. */
    Window flood() {
        Status status = api.get("/v1/status", Status.class);
        for (int request = 0; request < REQUESTS; request++) {
            try {
                api.send("POST", "/v1/events", "application/x-ndjson", events(status.logTime()), Map.class);
            } catch (ApiException e) {
                // Such a sender does not look at replies either.
            }
        }
        return Window.containing(status.settings().smallestS(), status.logTime().getEpochSecond());
    }

    private byte[] events(Instant time) {
        StringBuilder lines = new StringBuilder();
        for (int i = 0; i < EVENTS_A_REQUEST; i++) {
            String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
            lines.append("{\"specversion\":\"1.0\",\"id\":\"1\",\"source\":\"flood\",\"time\":\"")
                    .append(time)
                    .append(
                            i % 2 == 0
                                    ? "\",\"subject\":\"flooder\",\"type\":\""
                                    : "\",\"type\":\"calls\",\"subject\":\"")
                    .append(uuid)
                    .append("\",\"data\":{\"value\":1}}\n");
        }
        return lines.toString().getBytes(UTF_8);
    }

    /** Asks a node for a whole window on many connections, and reads nothing for a while. */
    void stall(String nodeName, Window window, Duration time) throws IOException, InterruptedException {
        Status.Node node = api.get("/v1/status", Status.class).nodes().stream()
                .filter(each -> each.name().equals(nodeName))
                .findAny()
                .orElseThrow();
        byte[] request = "GET %s?wait=10s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(ClusterApi.path(window), token)
                .getBytes(UTF_8);
        List<Socket> readers = new ArrayList<>();
        try {
            while (readers.size() < STALLED_READERS) {
                readers.add(new Socket(node.host(), node.port()));
                readers.get(readers.size() - 1).getOutputStream().write(request);
            }
            Thread.sleep(time.toMillis());
        } finally {
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }
}
