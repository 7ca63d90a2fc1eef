package dev.switchyard.cli.operate;

import com.sun.net.httpserver.HttpServer;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** A node that gives every call the next of some replies. */
final class CannedNode {
    private CannedNode() {}

    record Refusal(int status) {}

    /** Runs a command against it, and returns the exit code. */
    static int run(Supplier<?> replies, Path dir, StringWriter said, List<String> command) throws IOException {
        return runByPath(path -> replies.get(), dir, said, command);
    }

    static int runByPath(Function<String, ?> replies, Path dir, StringWriter said, List<String> command)
            throws IOException {
        return runByUri(call -> replies.apply(call.getPath()), dir, said, command);
    }

    static int runByUri(Function<URI, ?> replies, Path dir, StringWriter said, List<String> command)
            throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            Object reply = replies.apply(exchange.getRequestURI());
            exchange.sendResponseHeaders(reply instanceof Refusal refusal ? refusal.status() : 200, 0);
            exchange.getResponseBody().write(Json.encode(reply).copy());
            exchange.close();
        });
        Files.writeString(
                dir.resolve("cluster.json"), """
                {"format": 1, "token": "t", "processes": [{"name": "n", "data": "n", "log": "n.log", "url": "http://127.0.0.1:%d"}]}
                """.formatted(node.getAddress().getPort()));
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--dir", dir.toString()));
        node.start();
        try {
            return Switchyard.run(new PrintWriter(said), new PrintWriter(said), arguments.toArray(String[]::new));
        } finally {
            node.stop(0);
        }
    }
}
