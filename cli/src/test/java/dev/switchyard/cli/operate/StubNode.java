package dev.switchyard.cli.operate;

import com.sun.net.httpserver.HttpServer;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs a command against a node that gives the replies that a test chooses. */
final class StubNode {
    record Result(int exitCode, String said) {}

    private StubNode() {}

    static Result run(Path dir, Function<String, Object> replyByPath, List<String> command) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write(Json.encode(
                                    replyByPath.apply(exchange.getRequestURI().getPath()))
                            .copy());
            exchange.close();
        });
        Files.writeString(
                dir.resolve("cluster.json"), """
                {"format": 1, "token": "t", "processes": [{"name": "n", "data": "n", "log": "n.log", "url": "http://127.0.0.1:%d"}]}
                """.formatted(node.getAddress().getPort()));
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--dir", dir.toString()));
        StringWriter said = new StringWriter();
        node.start();
        try {
            int exitCode =
                    Switchyard.run(new PrintWriter(said), new PrintWriter(said), arguments.toArray(String[]::new));
            return new Result(exitCode, said.toString());
        } finally {
            node.stop(0);
        }
    }
}
