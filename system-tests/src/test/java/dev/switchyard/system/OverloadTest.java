package dev.switchyard.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.chaos.check.Checker;
import dev.switchyard.chaos.clients.Clients;
import dev.switchyard.chaos.history.History;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class OverloadTest {
    /** Each has 7 MB in flight: together, over three times what the nodes admit, and more than their heaps hold. */
    private static final int FLOODERS = 60;

    private static final int EVENTS_A_REQUEST = 10_000;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small().withJavaOptions("-Xmx256m");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<Integer, LongAdder> statuses = new ConcurrentHashMap<>();

    @Test
    void anOverloadedClusterSheds429sKeepsFinalizingAndTakesARollback(@TempDir Path dir) throws Exception {
        CLUSTER.done("deploy", "v2", "--set", "scale=2");
        CLUSTER.done("ramp", "set", "v2", 50);
        List<OptionalLong> pids = pids();
        Path record = dir.resolve("record");
        ExecutorService flood = Executors.newCachedThreadPool();
        try (History history = new History(record);
                Clients clients = new Clients(CLUSTER.endpoints(), history, 1, 200, Clients.Commands.NONE)) {
            try {
                IntStream.range(0, FLOODERS).forEach(flooder -> flood.execute(() -> flood(flooder)));
                TestCluster.await(
                        "requests are shed, and others taken",
                        () -> statuses.keySet().containsAll(List.of(200, 429)));

                Instant from = Instant.parse(
                        CLUSTER.done("rollback").get("effective_from").asText());
                Window window = new Window(2, from.getEpochSecond() + 4);
                assertThat(CLUSTER.api()
                                .window(window, "flood-0", Duration.ofSeconds(60))
                                .state()
                                .isFinal())
                        .isTrue();
                assertThat(CLUSTER.api().owners(window).owners()).containsOnlyKeys("v1");
            } finally {
                flood.shutdownNow();
            }
            clients.finish(Duration.ofMinutes(1));
        }
        assertThat(pids()).as("no node ran out of memory").isEqualTo(pids);
        assertThat(statuses.keySet()).isSubsetOf(200, 422, 429, 503);
        assertThat(Checker.check(History.read(record)).examples()).isEmpty();
    }

    private static List<OptionalLong> pids() {
        return CLUSTER.local().names().stream().map(CLUSTER.local()::pid).toList();
    }

    /** It ignores Retry-After, as the worst clients do. */
    private void flood(int flooder) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        CLUSTER.endpoints().urls().get(flooder % 3).resolve("/v1/events"))
                .header("Authorization", "Bearer " + CLUSTER.endpoints().token())
                .header("Content-Type", "application/x-ndjson");
        for (int round = 0; ; round++) {
            try {
                request.POST(HttpRequest.BodyPublishers.ofByteArrays(lines("s" + flooder + "-" + round)));
                int status = http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode();
                statuses.computeIfAbsent(status, unused -> new LongAdder()).increment();
            } catch (IOException e) {
                // A node may close a connection whose body it has turned away.
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private static Iterable<byte[]> lines(String source) {
        String rest = "\",\"source\":\"" + source + "\",\"type\":\"bytes\",\"time\":\"" + Instant.now()
                + "\",\"data\":{\"value\":1,\"note\":\"" + "x".repeat(600) + "\"}}\n";
        return () -> IntStream.range(0, EVENTS_A_REQUEST / 100)
                .mapToObj(chunk -> IntStream.range(0, 100)
                        .mapToObj(i -> "{\"subject\":\"flood-" + i + "\",\"id\":\"" + chunk + rest)
                        .collect(Collectors.joining())
                        .getBytes(UTF_8))
                .iterator();
    }
}
