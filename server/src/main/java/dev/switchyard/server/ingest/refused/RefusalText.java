package dev.switchyard.server.ingest.refused;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Locale;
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

    /** @param seesAll whether the reader may see every tenant's events */
    static RefusedEvents.Event refused(Refusal refusal, boolean seesAll) {
        if (refusal.asText()) {
            return seesAll || isOneTenants(refusal.event()) ? undecoded(refusal) : withheld(refusal);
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

    /** Even the cause is left out, since it may quote the text. */
    private static RefusedEvents.Event withheld(Refusal refusal) {
        return new RefusedEvents.Event(
                "invalid",
                "its text may hold other tenants' data, so only a token for all tenants shows it",
                refusal.attributes().get("subject"),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                Instant.ofEpochSecond(refusal.atS()));
    }

    /** A torn line can run on into another tenant's event, at any depth, and data that is a string may be a whole batch. */
    private static boolean isOneTenants(Bytes text) {
        try (JsonParser json = Json.MAPPER.createParser(text.array(), text.offset(), text.length())) {
            json.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            int subjects = 0;
            do {
                JsonToken token = json.nextToken();
                String name = String.valueOf(json.currentName()).toLowerCase(Locale.ROOT);
                if (token == JsonToken.VALUE_STRING
                        && (name.equals("data")
                                || name.equals("data_base64")
                                || json.getText().contains("\"subject"))) {
                    return false;
                }
                subjects += token == JsonToken.FIELD_NAME && name.equals("subject") ? 1 : 0;
            } while (!json.getParsingContext().inRoot());
            return subjects == 1 && json.nextToken() == null;
        } catch (IOException broken) {
            return false;
        }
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
