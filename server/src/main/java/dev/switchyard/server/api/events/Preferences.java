package dev.switchyard.server.api.events;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;

/** The {@code Prefer} header of RFC 7240. */
final class Preferences {
    static final String RESPOND_ASYNC = "respond-async";

    private Preferences() {}

    static boolean respondAsync(HttpHeaders headers) {
        return headers.contains("prefer")
                && headers.getAll("prefer").stream()
                        .flatMap(line -> Arrays.stream(line.split(",", -1)))
                        .anyMatch(preference ->
                                preference.split(";", -1)[0].strip().equalsIgnoreCase(RESPOND_ASYNC));
    }
}
