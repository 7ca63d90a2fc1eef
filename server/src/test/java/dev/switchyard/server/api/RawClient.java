package dev.switchyard.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One connection, with control over every byte sent. */
final class RawClient implements AutoCloseable {
    private final Socket socket;
    private final InputStream in;

    record Reply(int status, Map<String, String> headers, String body) {
        JsonNode json() {
            return Json.decode(Bytes.of(body.getBytes(UTF_8)), JsonNode.class);
        }
    }

    RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream());
    }

    static String head(String methodAndPath, String... headers) {
        return methodAndPath + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer operator\r\n"
                + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n";
    }

    RawClient send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return this;
    }

    void shutOutput() throws IOException {
        socket.shutdownOutput();
    }

    Reply get(String path) throws IOException {
        return send(head("GET " + path)).read();
    }

    Reply post(String path, byte[] body, String... headers) throws IOException {
        send(head(
                "POST " + path,
                Stream.concat(Stream.of(headers), Stream.of("Content-Length: " + body.length))
                        .toArray(String[]::new)));
        socket.getOutputStream().write(body);
        return read();
    }

    Reply post(String path, String body, String... headers) throws IOException {
        return post(path, body.getBytes(UTF_8), headers);
    }

    Reply read() throws IOException {
        return readBody(readHead());
    }

    Reply readBody(Reply head) throws IOException {
        if (head.headers().containsKey("transfer-encoding")) {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            for (int size = -1; size != 0; line()) {
                size = Integer.parseInt(line(), 16);
                body.write(in.readNBytes(size));
            }
            return new Reply(head.status(), head.headers(), body.toString(UTF_8));
        }
        int length = Integer.parseInt(head.headers().getOrDefault("content-length", "0"));
        return new Reply(head.status(), head.headers(), new String(in.readNBytes(length), UTF_8));
    }

    Reply readHead() throws IOException {
        int status = Integer.parseInt(line().substring(9, 12));
        Map<String, String> headers = new HashMap<>();
        for (String line = line(); !line.isEmpty(); line = line()) {
            String[] parts = line.split(": ", 2);
            headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
        }
        return new Reply(status, headers, "");
    }

    /** Blocks until the server closes the connection or sends something. */
    boolean isClosedByServer() throws IOException {
        return in.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
