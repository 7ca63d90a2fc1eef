package dev.switchyard.simulator.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/**
 * An HTTP request, without the HTTP.
 *
 * @param path as its route spells it, with placeholders
 * @param parameters those of the path and of the query
 */
public record ApiCall(String path, Map<String, String> parameters, Bytes body) {
    public record Reply(int status, Bytes body) {
        public static final int UNSURE = 503;
        public static final Reply NONE = new Reply(UNSURE, Bytes.utf8("no answer"));

        public boolean isOk() {
            return status == 200;
        }

        public JsonNode json() {
            return Json.decode(body, JsonNode.class);
        }

        @Override
        public String toString() {
            return status + " " + new String(body.copy(), UTF_8);
        }
    }

    public static ApiCall to(String path) {
        return new ApiCall(path, Map.of(), Bytes.EMPTY);
    }

    public ApiCall with(String name, Object value) {
        Map<String, String> all = new TreeMap<>(parameters);
        all.put(name, value.toString());
        return new ApiCall(path, all, body);
    }

    public ApiCall between(long fromS, long untilS) {
        return with("from", Instant.ofEpochSecond(fromS)).with("to", Instant.ofEpochSecond(untilS));
    }

    public ApiCall withBody(Bytes bytes) {
        return new ApiCall(path, parameters, bytes);
    }

    @Override
    public String toString() {
        return path + parameters;
    }
}
