package dev.switchyard.client.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpCallsTest {
    private static final Duration LIMIT = Duration.ofSeconds(2);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Endpoints endpoints = new Endpoints(
            List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), "token", null);

    private interface Handler {
        void handle(HttpExchange exchange) throws IOException, InterruptedException;
    }

    HttpCallsTest() throws IOException {
        node.setExecutor(threads);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
        threads.shutdownNow();
    }

    @Test
    void aLargeReplyIsAwaitedPastTheTimeoutWhileItsNodeIsAlive() {
        CountDownLatch probes = new CountDownLatch(2);
        serve("/healthz", exchange -> {
            exchange.sendResponseHeaders(404, -1); // As from a proxy that passes only the API on.
            probes.countDown();
        });
        serve("/rows", exchange -> {
            probes.await();
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write(7);
        });

        assertThat(api(LIMIT.multipliedBy(2)).getBytes("/rows")).containsExactly(7);
    }

    @ParameterizedTest
    @CsvSource({"'', /rows?a=1", "/, /rows?a=1", "/eu/staging, /eu/staging/rows?a=1", "/a%20b/, /a%20b/rows?a=1"})
    void aUrlsPathComesBeforeTheCalls(String path, String called) {
        serve("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(exchange.getRequestURI().toString().getBytes(StandardCharsets.UTF_8));
        });
        Endpoints behindProxy =
                new Endpoints(List.of(URI.create(endpoints.urls().get(0) + path)), "token", null);

        assertThat(new ClusterApi(behindProxy).getBytes("/rows?a=1")).asString().isEqualTo(called);
    }

    @Test
    void aFrozenNodeIsLeftAllTheSame() {
        serve("/", exchange -> TimeUnit.HOURS.sleep(1));

        assertThatThrownBy(() -> api(Duration.ofMillis(200)).getBytes("/rows")).hasMessageContaining("timed out");
    }

    @Test
    void aBodyMayTakeAnyTimeAsLongAsItKeepsComing() {
        serve("/rows", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            for (int i = 0; i < 60; i++) {
                exchange.getResponseBody().write(i);
                exchange.getResponseBody().flush();
                Thread.sleep(LIMIT.toMillis() / 40);
            }
        });

        assertThat(read(LIMIT)).hasSize(60);
    }

    @Test
    void aBodyThatStopsComingFails() {
        serve("/rows", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
            TimeUnit.HOURS.sleep(1);
        });

        assertThatThrownBy(() -> read(Duration.ofMillis(200))).hasMessageContaining("no answer from");
    }

    @Test
    void aWriteThatOneNodeMayHaveTakenStaysUnknownThoughTheNextIsDown() {
        serve("/write", exchange -> exchange.sendResponseHeaders(503, -1));
        List<URI> urls = List.of(
                endpoints.urls().get(0),
                URI.create("http://127.0.0.2:" + node.getAddress().getPort()));
        ClusterApi api =
                new ClusterApi(new Endpoints(urls, "token", null), Duration.ofMinutes(1)).withPatience(Duration.ZERO);

        assertThatThrownBy(() -> api.postRepeatable("/write", new byte[0], Object.class))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.outcomeUnknown()).isTrue());
    }

    @Test
    void withACaFileNoTokenGoesOutInClear() {
        assertThatThrownBy(() -> new ClusterApi(new Endpoints(endpoints.urls(), "token", Path.of("ca.pem"))))
                .hasMessageContaining("in clear");
    }

    private ClusterApi api(Duration timeout) {
        return new ClusterApi(endpoints).withPatience(Duration.ZERO).withTimeout(timeout);
    }

    private byte[] read(Duration stallLimit) {
        HttpCalls.Call call = new HttpCalls.Call("GET", "/rows", "", new byte[0], true, Duration.ofMinutes(1), false);
        return new HttpCalls(endpoints, Duration.ofMinutes(1), stallLimit)
                .send(call, Duration.ZERO, InputStream::readAllBytes);
    }

    private void serve(String path, Handler handler) {
        node.createContext(path, exchange -> {
            try (exchange) {
                handler.handle(exchange);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
