package dev.switchyard.core.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.JsonValues;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes any stored event as a CloudEvent that shows a job the same as the one that was sent. */
final class ListedEvent {
    /** Whatever was accepted must be listed, and Jackson's own limit is lower. */
    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamWriteConstraints(StreamWriteConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .build())
            .build());

    private ListedEvent() {}

    static Bytes json(BlockReader event, long loggedS, boolean backfilled) {
        Map<String, Object> listed = new LinkedHashMap<>();
        listed.put("event", cloudEvent(event));
        listed.put("logged_at", Instant.ofEpochSecond(loggedS).toString());
        listed.put("status", backfilled ? "adjusted" : "accepted");
        try {
            return Bytes.of(MAPPER.writeValueAsBytes(listed));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Map<Object, @Nullable Object> cloudEvent(BlockReader event) {
        Map<Object, @Nullable Object> members = new LinkedHashMap<>();
        members.put("specversion", "1.0");
        members.put("id", event.id());
        members.put("source", event.source());
        members.put("subject", event.tenant());
        members.put("type", event.meter());
        members.put("time", event.time().toString());
        others(event).forEach(members::putIfAbsent);
        // Data that is no object was kept whole, with its amount.
        boolean keptWhole = members.containsKey("data_base64") || members.get("data") != null;
        if (!event.value().isAbsent() && (members.get("data") instanceof Map || !keptWhole)) {
            Map<Object, @Nullable Object> data = new LinkedHashMap<>();
            data.put("value", new RawValue(event.value().toBigDecimal().toPlainString()));
            if (members.get("data") instanceof Map<?, ?> fields) {
                data.putAll(fields);
            }
            members.put("data", data);
        }
        return members;
    }

    /** Old Java clients could store any bytes. Such an event has counted, so it must not hide itself or the others. */
    private static Map<?, ?> others(BlockReader event) {
        Bytes rest = event.rest();
        try {
            if (rest.isEmpty()) {
                return Map.of();
            }
            if (JsonValues.parse(rest) instanceof Map<?, ?> members) {
                return members;
            }
        } catch (UncheckedIOException | NumberFormatException unreadable) {
            // Shown as text.
        }
        return Map.of("unreadable", new String(rest.copy(), UTF_8));
    }
}
