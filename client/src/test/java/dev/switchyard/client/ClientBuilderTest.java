package dev.switchyard.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientBuilderTest {
    @ParameterizedTest
    @CsvSource({"256, 64", "512, 64", "1024, 128", "2048, 256", "65536, 256"})
    void theDefaultMemoryGrowsWithTheHeapWithinBounds(long heapMib, long memoryMib) {
        assertThat(ClientBuilder.defaultMemoryBytes(heapMib << 20)).isEqualTo(memoryMib << 20);
    }

    @Test
    void aUrlWithAPathIsRefusedButASlashIsNot() {
        assertThatThrownBy(() -> SwitchyardClient.builder().url("https://127.0.0.1:8443/staging"))
                .hasMessageContaining("has a path");
        assertThat(Bootstrap.clientAddress("http://127.0.0.1:7400/")).isEqualTo("127.0.0.1:7401");
    }

    @Test
    void anHttpsUrlWithoutACaFileBeginsWithTlsAndNeverShowsTheToken() throws Exception {
        try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ClientBuilder builder = SwitchyardClient.builder()
                    .url("HTTPS://127.0.0.1:" + (node.getLocalPort() - 1))
                    .token("the-secret")
                    .connectTimeout(Duration.ofMinutes(1));
            ExecutorService connecting = Executors.newSingleThreadExecutor();
            connecting.submit(builder::connect);
            try (Socket client = node.accept()) {
                client.shutdownOutput();
                assertThat(new String(client.getInputStream().readAllBytes(), ISO_8859_1))
                        .doesNotContain("the-secret")
                        .startsWith("\026\003");
            } finally {
                connecting.shutdownNow();
            }
        }
    }
}
