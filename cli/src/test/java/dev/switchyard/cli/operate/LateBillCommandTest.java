package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.client.api.LateBill;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateBillCommandTest {
    @ParameterizedTest
    @CsvSource({"1, 0", "100, 3"})
    void itIsNotDoneWhileBothCopiesOfAnEventMayBeOutOfSight(int silentRounds, int exitCode, @TempDir Path dir)
            throws IOException {
        AtomicInteger rounds = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            List<String> missing = rounds.incrementAndGet() <= silentRounds ? List.of("node-2", "node-3") : List.of();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write(Json.encode(new LateBill(0, 0, 0, 0, null, 0, missing))
                            .copy());
            exchange.close();
        });
        Files.writeString(
                dir.resolve("cluster.json"), """
                {"format": 1, "token": "t", "processes": [{"name": "n", "data": "n", "log": "n.log", "url": "http://127.0.0.1:%d"}]}
                """.formatted(node.getAddress().getPort()));
        StringWriter said = new StringWriter();
        node.start();
        try {
            assertThat(Switchyard.run(
                            new PrintWriter(said), new PrintWriter(said), "late", "bill", "--dir", dir.toString()))
                    .as(said::toString)
                    .isEqualTo(exitCode);
        } finally {
            node.stop(0);
        }
        assertThat(said.toString().contains("node-3")).isEqualTo(exitCode != 0);
    }
}
