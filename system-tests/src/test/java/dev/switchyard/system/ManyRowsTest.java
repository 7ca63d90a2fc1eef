package dev.switchyard.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Row;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sender puts a UUID where a meter or a tenant belongs, and so makes more rows than a heap holds. */
@Tag("long")
class ManyRowsTest {
    private static final String HEAP = "-Xmx256m";
    private static final int REQUESTS = 160;
    private static final int EVENTS_A_REQUEST = 5_000;
    private static final long EVENTS = (long) REQUESTS * EVENTS_A_REQUEST;
    private static final long LARGE_S = 10;

    @TempDir
    Path dir;

    /** Counts a reply's rows of the flood, and checks that all come in order. */
    private static final class Tally implements Consumer<Row> {
        private String last = "";
        long rows;

        @Override
        public void accept(Row row) {
            String name = row.tenant() + " " + row.meter();
            assertThat(name.compareTo(last)).isPositive();
            last = name;
            if (!row.tenant().startsWith("tenant-")) {
                assertThat(row.count()).isEqualTo(1);
                rows++;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyRowCountsIsReadAndIsRestoredWhileOtherTenantsStayExact(int shards) throws IOException {
        Settings settings = Settings.of(List.of(2L, LARGE_S), 6, 5, 1, 2).withLedgerShards(shards);
        Path backup = dir.resolve("backup");
        List<Window> windows;
        try (TestCluster cluster =
                TestCluster.of(3, settings).withJavaOptions(HEAP).start()) {
            HttpUser user = new HttpUser(cluster.api());
            List<Long> sentS = new ArrayList<>();
            for (int request = 0; request < REQUESTS; request++) {
                sentS.add(user.sendNow("good-" + request, 1));
                flood(cluster.api(), request, Instant.ofEpochSecond(sentS.get(request)));
            }
            windows = sentS.stream()
                    .map(timeS -> Window.containing(LARGE_S, timeS))
                    .distinct()
                    .toList();
            Window last = windows.get(windows.size() - 1);
            TestCluster.await(
                    "all is sealed",
                    () -> user.get(last, "?tenant=-").path("sealed").asBoolean());

            try (Socket stalled = stall(cluster, windows.get(windows.size() / 2))) {
                List<CompletableFuture<Long>> readers = IntStream.range(0, 3)
                        .mapToObj(reader -> CompletableFuture.supplyAsync(() -> rowsOf(cluster, windows)))
                        .toList();
                readers.forEach(reader -> assertThat(reader.join()).isEqualTo(EVENTS));
                assertThat(stalled.getInputStream().available()).isPositive();
            }
            assertThat(totalsOf("flooder", cluster, windows))
                    .hasSize((int) EVENTS / 2)
                    .containsOnly(1L);
            assertThat(totalsOf("tenant-0", cluster, windows)).containsExactly((long) REQUESTS);
            assertThat(cluster.status().nodes()).allMatch(node -> node.up());
            cluster.done("backup", backup);
        }
        try (TestCluster fresh =
                TestCluster.awaitingRestore(settings).withJavaOptions(HEAP).start()) {
            fresh.restoreAndConfirm(backup);
            assertThat(rowsOf(fresh, windows)).isEqualTo(EVENTS);
            assertThat(totalsOf("tenant-0", fresh, windows)).containsExactly((long) REQUESTS);
        }
    }

    /** Every other event has its UUID in the tenant. */
    private static void flood(ClusterApi api, int request, Instant time) {
        byte[] body = IntStream.range(request * EVENTS_A_REQUEST, (request + 1) * EVENTS_A_REQUEST)
                .mapToObj(i -> {
                    String uuid =
                            UUID.nameUUIDFromBytes(("" + i).getBytes(UTF_8)).toString();
                    return "{\"specversion\":\"1.0\",\"id\":\"" + i + "\",\"source\":\"s\",\"time\":\"" + time
                            + "\",\"subject\":\"" + (i % 2 == 0 ? "flooder" : uuid)
                            + "\",\"type\":\"" + (i % 2 == 0 ? uuid : "calls") + "\",\"data\":{\"value\":1}}\n";
                })
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        TestCluster.await("the flood is accepted", () -> {
            try {
                return api.send("POST", "/v1/events", "application/x-ndjson", body, Map.class) != null;
            } catch (ApiException e) {
                assertThat(e.status()).as(e.getMessage()).isIn(0, 429, 503);
                return false;
            }
        });
    }

    private static Socket stall(TestCluster cluster, Window window) throws IOException {
        URI node = cluster.endpoints().urls().get(0);
        Socket socket = new Socket(node.getHost(), node.getPort());
        socket.getOutputStream()
                .write("GET %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                        .formatted(ClusterApi.path(window), cluster.endpoints().token())
                        .getBytes(UTF_8));
        return socket;
    }

    private static long rowsOf(TestCluster cluster, List<Window> windows) {
        long rows = 0;
        for (Window window : windows) {
            Tally[] tally = {new Tally()};
            cluster.api().streamWindow(window, Map.of(), Duration.ZERO, () -> tally[0] = new Tally());
            rows += tally[0].rows;
        }
        return rows;
    }

    private static List<Long> totalsOf(String tenant, TestCluster cluster, List<Window> windows) {
        Instant from = Instant.ofEpochSecond(windows.get(0).startS());
        Instant to = Instant.ofEpochSecond(windows.get(windows.size() - 1).endS());
        return cluster.api().usage(tenant, LARGE_S, from, to).totals().stream()
                .map(total -> total.count())
                .toList();
    }
}
