package dev.switchyard.server.ingest.refused;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows a stored refusal as the API lists it. */
final class RefusalText {
    private RefusalText() {}

    static LateEvents.Event late(Refusal refusal) {
        EventReader event = refusal.decoded();
        JsonNode rest = event.rest().isEmpty() ? null : parse(event.rest());
        Instant time = event.time();
        if (EventFormat.isClamped(event.timeNanos()) && rest instanceof ObjectNode members) {
            time = trueTime(members.remove("time"), time);
            rest = members.isEmpty() ? null : members;
        }
        return new LateEvents.Event(
                event.tenant(),
                event.meter(),
                event.source(),
                event.id(),
                time,
                valueOf(event.value()),
                rest,
                Instant.ofEpochSecond(refusal.atS()),
                refusal.code() == Verdict.MAY_HAVE_COUNTED);
    }

    static RefusedEvents.Event refused(Refusal refusal) {
        if (refusal.asText()) {
            return undecoded(refusal);
        }
        LateEvents.Event event = late(refusal);
        boolean early = refusal.verdict() == Verdict.TOO_EARLY;
        return new RefusedEvents.Event(
                early ? "too_early" : "invalid",
                early ? "its time was further ahead than the cluster's max-future allows" : refusal.detail(),
                event.tenant(),
                event.meter(),
                event.source(),
                event.id(),
                event.time().toString(),
                event.value(),
                event.rest(),
                null,
                event.refusedAt());
    }

    private static RefusedEvents.Event undecoded(Refusal refusal) {
        Map<String, String> attributes = refusal.attributes();
        return new RefusedEvents.Event(
                "invalid",
                refusal.detail(),
                attributes.get("subject"),
                attributes.get("type"),
                attributes.get("source"),
                attributes.get("id"),
                attributes.get("time"),
                null,
                null,
                new String(refusal.event().copy(), UTF_8),
                Instant.ofEpochSecond(refusal.atS()));
    }

    /** An invalid amount may have an exponent too large to spell out. */
    private static @Nullable String valueOf(Amount value) {
        return value.isAbsent() || !value.fits(Amount.MAX_DIGITS)
                ? null
                : value.toBigDecimal().toPlainString();
    }

    private static Instant trueTime(@Nullable JsonNode kept, Instant clamped) {
        try {
            return kept == null ? clamped : Instant.parse(kept.asText());
        } catch (DateTimeException e) {
            return clamped;
        }
    }

    /** One sender's rubbish must not hide everyone's events. */
    private static JsonNode parse(Bytes rest) {
        try {
            return Json.decode(rest, JsonNode.class);
        } catch (MalformedException | NumberFormatException e) {
            return TextNode.valueOf(new String(rest.copy(), UTF_8));
        }
    }
}
