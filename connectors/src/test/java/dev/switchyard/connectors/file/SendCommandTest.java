package dev.switchyard.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SendCommandTest {
    @Test
    void aFileThatReachedNoNodeIsToBeSentAgain(@TempDir Path dir) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Files.writeString(dir.resolve("cluster.json"), """
                {"format": 1, "token": "t", "processes": [{"name": "n", "data": "n", "log": "n.log", "url": "http://127.0.0.1:%d"}]}
                """.formatted(silent.getLocalPort() - 1));
            Path file = Files.writeString(dir.resolve("events.jsonl"), "{}");
            StringWriter said = new StringWriter();
            PrintWriter out = new PrintWriter(said);

            assertThat(Switchyard.run(out, out, "send", file.toString(), "--dir", dir.toString()))
                    .isEqualTo(3);
            assertThat(said.toString()).contains("no node answered");
        }
    }
}
