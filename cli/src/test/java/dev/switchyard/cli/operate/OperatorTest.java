package dev.switchyard.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OperatorTest {
    @Test
    void aRollbackAsksASilentNodeAgain() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            if (asked.incrementAndGet() > 1) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"epoch\":7}".getBytes(UTF_8));
                exchange.close();
            }
        });
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
            List<ClusterApi> nodes = List.of(new ClusterApi(new Endpoints(List.of(url), "token", null)));

            Operator operator = Operator.connect(nodes, new VersionCommands.RollbackCommand().tries());

            assertThat(operator.statusJson().path("epoch").asInt()).isEqualTo(7);
        } finally {
            node.stop(0);
        }
    }
}
