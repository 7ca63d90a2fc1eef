package dev.switchyard.server.http;

import dev.switchyard.protocol.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/** An error of a whole request, answered as an RFC 9457 document. The message is its {@code detail}. */
public final class Problem extends RuntimeException {
    private final int status;
    private final Map<String, String> headers;

    private record Document(String type, String title, int status, String detail) {}

    public Problem(int status, String detail) {
        this(status, detail, Map.of());
    }

    public Problem(int status, String detail, Map<String, String> headers) {
        super(detail, null, false, false);
        this.status = status;
        this.headers = headers;
    }

    public static Problem badRequest(String detail) {
        return new Problem(400, detail);
    }

    int status() {
        return status;
    }

    public Response response() {
        String title = HttpResponseStatus.valueOf(status).reasonPhrase();
        Document document = new Document("about:blank", title, status, String.valueOf(getMessage()));
        return new Response(status, "application/problem+json", Json.encode(document), headers);
    }
}
