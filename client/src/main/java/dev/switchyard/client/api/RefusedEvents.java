package dev.switchyard.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of the events that were refused as invalid or too early. The other fields are those of {@link LateEvents}. */
public record RefusedEvents(List<Event> events, @Nullable String next, long dropped, List<String> missingNodes) {
    /**
     * An invalid event has only the attributes that could be read.
     *
     * @param reason {@code invalid} or {@code too_early}
     * @param time as it was sent, if the event is invalid, and so perhaps no time at all
     * @param text the start of what was sent, in place of {@code value} and {@code rest}, if it could not be decoded
     */
    public record Event(
            String reason,
            String detail,
            @Nullable String tenant,
            @Nullable String meter,
            @Nullable String source,
            @Nullable String id,
            @Nullable String time,
            @Nullable String value,
            @Nullable JsonNode rest,
            @Nullable String text,
            Instant refusedAt) {}
}
