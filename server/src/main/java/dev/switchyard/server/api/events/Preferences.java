package dev.switchyard.server.api.events;

import dev.switchyard.protocol.Acks;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;

/** Which acks a request wants: its query decides, or else the {@code Prefer} header of RFC 7240, or else its token. */
final class Preferences {
    static final String RESPOND_ASYNC = "respond-async";

    private Preferences() {}

    static boolean wantsStored(Request request) {
        String asked = request.optional("acks");
        if (asked == null) {
            return request.grant().acks() == Acks.STORED || respondAsync(request.headers());
        }
        return switch (asked) {
            case "stored" -> true;
            case "judged" -> false;
            default -> throw Problem.badRequest("'acks' must be stored or judged");
        };
    }

    private static boolean respondAsync(HttpHeaders headers) {
        String first = headers.get("prefer");
        if (first == null || first.equals(RESPOND_ASYNC)) {
            return first != null;
        }
        return headers.getAll("prefer").stream()
                .flatMap(line -> Arrays.stream(line.split(",", -1)))
                .anyMatch(preference -> preference.split(";", -1)[0].strip().equalsIgnoreCase(RESPOND_ASYNC));
    }
}
