package dev.switchyard.core.listing;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.JsonValues;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A page's events, with commas between them. Parsing an event's other members and writing them again is most of a listing's cost,
 * so where they are plain JSON they are copied as they were sent. {@link ListedEvent} writes the others.
 */
final class ListedEvents {
    private static final Set<String> NOT_PLAIN =
            Set.of("specversion", "id", "source", "subject", "type", "time", "data_base64");
    private static final Bytes BEFORE_ID = Bytes.utf8("{\"event\":{\"specversion\":\"1.0\",\"id\":\"");
    private static final Bytes DATA = Bytes.utf8(",\"data\":{");
    private static final Bytes VALUE = Bytes.utf8("\"value\":");
    private static final int MOST_NAMES = 4096;
    private static final int NO_DATA = 0;
    private static final int NOT_COPIED = -1;

    private final Encoder json;
    private final Map<Names, Bytes> spelled = new HashMap<>();
    private final Times times = new Times();
    private Ending ending = new Ending(-1, false, Bytes.EMPTY);

    private record Names(String source, String meter) {}

    private record Ending(long loggedS, boolean backfilled, Bytes text) {}

    /** Spells a time anew only if it differs from the last, and its date only in another second. */
    private static final class Times {
        private Instant last = Instant.MIN;
        private String second = "";
        private String text = "";

        String of(Instant time) {
            if (time.getEpochSecond() != last.getEpochSecond()) {
                second = Instant.ofEpochSecond(time.getEpochSecond()).toString().replace("Z", "");
            }
            if (!time.equals(last)) {
                text = second + fraction(time.get(ChronoField.NANO_OF_SECOND)) + "Z";
                last = time;
            }
            return text;
        }

        /** In groups of three digits, as {@link Instant#toString} has it. */
        private static String fraction(int nanos) {
            int digits = nanos % 1_000_000 == 0 ? 3 : nanos % 1000 == 0 ? 6 : 9;
            return nanos == 0
                    ? ""
                    : "." + Integer.toString(1_000_000_000 + nanos).substring(1, 1 + digits);
        }
    }

    ListedEvents(int expectedBytes) {
        json = new Encoder(expectedBytes);
    }

    /** All must be of one tenant. */
    void add(BlockReader event, long loggedS, boolean backfilled) {
        if (json.size() > 0) {
            json.putByte(',');
        }
        Bytes rest = event.rest();
        int dataAt = rest.isEmpty() ? NO_DATA : placeInData(rest);
        if (dataAt == NOT_COPIED) {
            json.putRaw(ListedEvent.json(event, loggedS, backfilled));
            return;
        }
        json.putRaw(BEFORE_ID).putRaw(quoted(event.id())).putRaw(names(event));
        json.putUtf8(times.of(event.time())).putByte('"');
        putOthers(rest, dataAt, event.value());
        json.putRaw(ending(loggedS, backfilled));
    }

    int size() {
        return json.size();
    }

    Bytes json() {
        return json.bytes();
    }

    private void putOthers(Bytes rest, int dataAt, Amount value) {
        int end = rest.length() - 1;
        int cut = dataAt == NO_DATA ? end : dataAt;
        if (end > 1) {
            json.putByte(',').putRaw(rest.array(), rest.offset() + 1, cut - 1);
        }
        if (!value.isAbsent()) {
            json.putRaw(dataAt == NO_DATA ? DATA : Bytes.EMPTY).putRaw(VALUE);
            json.putUtf8(value.toBigDecimal().toPlainString());
            if (dataAt == NO_DATA) {
                json.putByte('}');
            } else if (rest.array()[rest.offset() + dataAt] != '}') {
                json.putByte(',');
            }
        }
        if (dataAt != NO_DATA) {
            json.putRaw(rest.array(), rest.offset() + cut, end - cut);
        }
    }

    /** Where the first member of {@code data} begins, if the text is one object in ASCII on one line, and the amount can go there. */
    private static int placeInData(Bytes rest) {
        int outside = 0;
        for (int i = rest.offset(); i < rest.end(); i++) {
            outside |= rest.array()[i] - ' ';
        }
        if (outside < 0 || !beginsObject(rest, 0)) {
            return NOT_COPIED;
        }
        try (JsonParser in = JsonValues.parser(rest)) {
            int dataAt = NO_DATA;
            in.nextToken();
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                if (name.equals("data")) {
                    int start = (int) in.currentTokenLocation().getByteOffset();
                    if (dataAt != NO_DATA || !beginsObject(rest, start) || hasValue(in)) {
                        return NOT_COPIED;
                    }
                    dataAt = start + 1;
                } else if (NOT_PLAIN.contains(name)) {
                    return NOT_COPIED;
                }
                in.skipChildren();
            }
            return in.currentLocation().getByteOffset() == rest.length() ? dataAt : NOT_COPIED;
        } catch (IOException unreadable) {
            return NOT_COPIED;
        }
    }

    /** With no space after its brace, which would hide whether it is empty. */
    private static boolean beginsObject(Bytes json, int at) {
        return at + 1 < json.length()
                && json.array()[json.offset() + at] == '{'
                && json.array()[json.offset() + at + 1] != ' ';
    }

    private static boolean hasValue(JsonParser object) throws IOException {
        for (String name = object.nextFieldName(); name != null; name = object.nextFieldName()) {
            if (name.equals("value")) {
                return true;
            }
            object.nextToken();
            object.skipChildren();
        }
        return false;
    }

    /** All that lies between the id and the time. */
    private Bytes names(BlockReader event) {
        if (spelled.size() == MOST_NAMES) {
            spelled.clear();
        }
        return spelled.computeIfAbsent(
                new Names(event.source(), event.meter()),
                names -> new Encoder()
                        .putUtf8("\",\"source\":\"")
                        .putRaw(quoted(names.source))
                        .putUtf8("\",\"subject\":\"")
                        .putRaw(quoted(event.tenant()))
                        .putUtf8("\",\"type\":\"")
                        .putRaw(quoted(names.meter))
                        .putUtf8("\",\"time\":\"")
                        .bytes());
    }

    private Bytes ending(long loggedS, boolean backfilled) {
        if (ending.loggedS != loggedS || ending.backfilled != backfilled) {
            String text = "},\"logged_at\":\"%s\",\"status\":\"%s\"}"
                    .formatted(Instant.ofEpochSecond(loggedS), backfilled ? "adjusted" : "accepted");
            ending = new Ending(loggedS, backfilled, Bytes.utf8(text));
        }
        return ending.text;
    }

    private static Bytes quoted(String text) {
        return Bytes.of(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    }
}
