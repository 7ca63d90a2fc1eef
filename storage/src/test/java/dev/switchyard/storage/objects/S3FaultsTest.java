package dev.switchyard.storage.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ClearSystemProperty;
import org.junitpioneer.jupiter.SetSystemProperty;

@SetSystemProperty(key = "aws.accessKeyId", value = "key")
@SetSystemProperty(key = "aws.secretAccessKey", value = "secret")
class S3FaultsTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final String PASSWORD = "password";

    private final AtomicInteger calls = new AtomicInteger();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private HttpServer server;

    @AfterEach
    void stop() {
        ended.complete(null);
        server.stop(0);
        threads.shutdownNow();
    }

    @Test
    void anObjectThatBreaksOffIsAskedForAgain() throws IOException {
        try (ObjectStore store = cuttingFirstReply("0123456789")) {
            assertThat(store.read("one", 0, 100).copy()).asString(UTF_8).isEqualTo("0123456789");
        }
    }

    @Test
    void aListThatBreaksOffIsAskedForAgain() throws IOException {
        try (ObjectStore store =
                cuttingFirstReply("<ListBucketResult><Contents><Key>logs/one</Key></Contents></ListBucketResult>")) {
            assertThat(store.list("logs/")).containsExactly("one");
        }
    }

    @Test
    void aPatientCallerOutlastsThrottlingButNotARefusalNorItsPatience() throws IOException {
        AtomicInteger status = new AtomicInteger(503);
        serve(status);
        List<Long> pausesMs = new ArrayList<>();
        try (ObjectStore plain = open("http", Duration.ofMinutes(1))) {
            ObjectStore store = new PatientStore(plain, Duration.ofMillis(150), why -> {}, pauseMs -> {
                pausesMs.add(pauseMs);
                status.compareAndSet(503, 200);
            });
            assertThat(store.read("one", 0, 9).copy()).asString(UTF_8).isEqualTo("x");
            assertThat(pausesMs).hasSize(1);

            status.set(403);
            assertThatThrownBy(() -> store.read("one", 0, 9)).hasMessageContaining("HTTP 403");
            assertThat(pausesMs).hasSize(1);

            status.set(500);
            assertThatThrownBy(() -> store.read("one", 0, 9)).hasMessageContaining("HTTP 500");
            assertThat(pausesMs).hasSizeBetween(2, 3);
        }
    }

    @Test
    void aStoreThatCannotBeReachedIsWaitedForOnlyIfItHasAnsweredBefore() throws IOException {
        serve(new AtomicInteger(200));
        try (ObjectStore known = open("http", Duration.ofMinutes(1));
                ObjectStore fresh = S3Store.open("s3://bucket", only(Map.of("AWS_ENDPOINT_URL", address("http"))))) {
            known.read("one", 0, 9);
            server.stop(0);
            assertThatThrownBy(() -> known.read("one", 0, 9)).matches(e -> ((ArchiveException) e).isPassing());
            assertThatThrownBy(() -> fresh.read("one", 0, 9)).matches(e -> !((ArchiveException) e).isPassing());
        }
    }

    @Test
    void aSecureStoreIsReachedThroughHttpsProxy() throws Exception {
        serve(new AtomicInteger(200));
        server.start();
        try (ServerSocket proxy = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
                ObjectStore store = S3Store.open(
                        "s3://bucket",
                        only(Map.of(
                                "AWS_ENDPOINT_URL",
                                address("https"),
                                "http.nonProxyHosts",
                                "other",
                                "HTTPS_PROXY",
                                "localhost:" + proxy.getLocalPort())))) {
            var unused = threads.submit(() -> store.read("one", 0, 9));
            proxy.setSoTimeout(60_000);
            try (Socket tunnel = proxy.accept()) {
                assertThat(new BufferedReader(new InputStreamReader(tunnel.getInputStream(), UTF_8)).readLine())
                        .startsWith("CONNECT localhost:" + server.getAddress().getPort());
            }
        }
    }

    private void serve(AtomicInteger status) throws IOException {
        server = HttpServer.create(ANY_PORT, 0);
        server.createContext("/", call -> {
            call.sendResponseHeaders(status.get(), 1);
            call.getResponseBody().write('x');
            call.close();
        });
    }

    private String address(String scheme) {
        return scheme + "://localhost:" + server.getAddress().getPort();
    }

    private static S3Store.Environment only(Map<String, String> variables) {
        return (property, variable) -> variables.get(variable);
    }

    private ObjectStore cuttingFirstReply(String body) throws IOException {
        server = HttpServer.create(ANY_PORT, 0);
        server.createContext("/", call -> {
            call.sendResponseHeaders(200, body.length());
            call.getResponseBody()
                    .write(body.getBytes(UTF_8), 0, body.length() / (calls.getAndIncrement() == 0 ? 2 : 1));
            call.getResponseBody().flush();
            call.close();
        });
        return open("http", Duration.ofMinutes(1));
    }

    @Test
    @Tag("long")
    @ClearSystemProperty(key = "javax.net.ssl.trustStore")
    @SetSystemProperty(key = "javax.net.ssl.trustStorePassword", value = PASSWORD)
    void anUploadThatStallsInTlsIsGivenUpAndSentAgain(@TempDir Path folder) throws Exception {
        HttpsServer secure = HttpsServer.create(ANY_PORT, 0);
        server = secure;
        secure.setHttpsConfigurator(new HttpsConfigurator(trusted(folder.resolve("keys"))));
        server.createContext("/", call -> {
            if (calls.getAndIncrement() == 0) {
                ended.join();
            }
            call.getRequestBody().readAllBytes();
            call.sendResponseHeaders(200, -1);
            call.close();
        });
        try (ObjectStore store = open("https", Duration.ofSeconds(15))) {
            assertThat(threads.submit(() -> store.create("one", List.of(Bytes.of(new byte[16 << 20])))))
                    .succeedsWithin(Duration.ofSeconds(90))
                    .isEqualTo(true);
        }
    }

    private static SSLContext trusted(Path keys) throws Exception {
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-ext",
                        "san=dns:localhost",
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        System.setProperty("javax.net.ssl.trustStore", keys.toString());
        KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
        managers.init(KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        return context;
    }

    private ObjectStore open(String scheme, Duration attemptLimit) {
        server.setExecutor(threads);
        server.start();

        return S3Store.open("s3://bucket", only(Map.of("AWS_ENDPOINT_URL", address(scheme))), attemptLimit);
    }
}
