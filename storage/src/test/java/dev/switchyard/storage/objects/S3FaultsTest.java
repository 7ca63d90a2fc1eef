package dev.switchyard.storage.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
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
        String endpoint = scheme + "://localhost:" + server.getAddress().getPort();
        return S3Store.open(
                "s3://bucket",
                (property, variable) -> variable.equals("AWS_ENDPOINT_URL") ? endpoint : null,
                attemptLimit);
    }
}
