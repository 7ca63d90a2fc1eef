package dev.switchyard.connectors.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The token may read only acme, which has too many adjustments for a read of over two minutes. */
class ReadsTest {
    private static final Span SPAN = new Span(60, Instant.EPOCH, Instant.ofEpochSecond(300));

    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicInteger windowsServed = new AtomicInteger();
    private final Reads reads = new Reads(
            new ClusterApi(new Endpoints(
                    List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), "token", null)),
            "acme",
            false);

    private volatile String totals = "[]";
    private volatile String state = "\"status\":\"final\",\"sealed\":true";

    ReadsTest() throws IOException {
        node.createContext("/", exchange -> reply(exchange, 403, "{}"));
        node.createContext("/v1/tenants/acme/usage", this::usage);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void aTenantsTokenLearnsThatItsWindowsAreSealed() throws InterruptedException {
        reads.await(List.of(new Span(60, Instant.EPOCH, Instant.ofEpochSecond(120))), false, Duration.ZERO);

        assertThat(windowsServed).hasValue(2);
    }

    @Test
    void anIncompleteWindowIsTakenOnlyOnceTheClusterSaysThatItHasStoppedChanging() throws InterruptedException {
        Reads allowing = new Reads(reads.api(), "acme", true);
        String longOverdue =
                "\"status\":\"incomplete\",\"sealed\":false,\"as_of\":\"2027-01-01T00:00:00Z\",\"settled\":";

        state = longOverdue + false;
        assertThatThrownBy(() -> allowing.await(List.of(SPAN), false, Duration.ZERO))
                .hasMessageContaining("can still change it");
        assertThat(allowing.await(List.of(SPAN), true, Duration.ZERO))
                .hasSize(5)
                .doesNotContainValue(true);

        state = longOverdue + true;
        assertThat(allowing.await(List.of(SPAN), false, Duration.ZERO))
                .hasSize(5)
                .doesNotContainValue(false);
    }

    @Test
    void aSpanWithTooManyAdjustmentsIsReadInParts() {
        List<Long> starts = new ArrayList<>();
        reads.windowsOf("acme", SPAN, window -> starts.add(window.start().getEpochSecond()));

        assertThat(starts).containsExactly(0L, 60L, 120L, 180L, 240L);
    }

    @Test
    void noRowIsBuiltToLearnThatAWindowIsSealed() throws InterruptedException {
        totals = "[{\"count\":\"no row can be made of this\"}]";

        reads.await(List.of(SPAN), false, Duration.ZERO);

        assertThat(windowsServed).hasValue(5);
    }

    @Test
    void windowsWithManyRowsAreTakenOneAtATime() {
        totals = "[" + String.join(",", Collections.nCopies(100_000, "{\"count\":1,\"sum\":1}")) + "]";
        List<String> read = new ArrayList<>();

        reads.windowsOf(
                "acme",
                new Span(60, Instant.EPOCH, Instant.ofEpochSecond(120)),
                window -> read.add(
                        window.start().getEpochSecond() + " " + window.totals().size()));

        assertThat(read).containsExactly("0 100000", "60 100000");
        assertThat(windowsServed)
                .as("the second was left unread, and asked for again")
                .hasValue(3);
    }

    private void usage(HttpExchange exchange) throws IOException {
        String[] query = exchange.getRequestURI().getQuery().split("[=&]", -1);
        List<Instant> starts = Stream.iterate(
                        Instant.parse(query[3]), Instant.parse(query[5])::isAfter, start -> start.plusSeconds(60))
                .toList();
        if (starts.size() > 2) {
            reply(exchange, 400, "{}");
            return;
        }
        windowsServed.addAndGet(starts.size());
        reply(
                exchange,
                200,
                starts.stream()
                        .map(start ->
                                "{\"start\":\"%s\",%s,\"version\":1,\"totals\":%s}".formatted(start, state, totals))
                        .collect(Collectors.joining(",", "{\"sealed\":true,\"windows\":[", "]}")));
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
