package dev.switchyard.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the events that were refused as too late, each identity once.
 *
 * @param next what to pass as {@code after} for the next page; null on the last
 * @param dropped how many refusals, of any tenant, the logs that answered have had no room to keep
 * @param missingNodes the nodes that did not answer, whose events may be missing from this page
 */
public record LateEvents(List<Event> events, @Nullable String next, long dropped, List<String> missingNodes) {

    /**
     * @param value a decimal without an exponent; null if the event has none
     * @param rest the event's other attributes, and its {@code data} without the value
     * @param refusedAt the log time of its first refusal
     * @param mayHaveCounted whether it may have counted earlier; if not, it had never counted when it was refused
     */
    public record Event(
            String tenant,
            String meter,
            String source,
            String id,
            Instant time,
            @Nullable String value,
            @Nullable JsonNode rest,
            Instant refusedAt,
            boolean mayHaveCounted) {}
}
