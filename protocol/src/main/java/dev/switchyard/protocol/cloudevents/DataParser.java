package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Reads an event's {@code data}, however it was wrapped. An amount that is not spelled {@code data.value} is also kept as
 * it was sent, for jobs that look for it there.
 */
final class DataParser {
    private static final Text VALUE = Text.of("value");
    private static final int DEPTH = 2;
    /** How many times JSON may have been turned into a JSON string. */
    private static final int MAX_QUOTINGS = 4;

    private static final String NOT_UTF_8 = "the data is not in UTF-8, and no other charset is read";

    private static final int NAMED = Attribute.ID.bit() | Attribute.SOURCE.bit() | Attribute.TYPE.bit();
    private static final int CONTENT = Attribute.DATA.bit() | Attribute.DATA_BASE64.bit();

    private final EventDraft draft;
    private boolean holdsEvent;

    DataParser(EventDraft draft) {
        this.draft = draft;
    }

    private static boolean isValue(Text key) {
        return key.sameIgnoringCase(VALUE);
    }

    /** Whether a member of {@code data} is copied for the job. */
    private static boolean isKept(Text key) {
        return !key.sameAs(VALUE);
    }

    static boolean startsNumber(int first) {
        return first == '-' || Text.isDigit((byte) first);
    }

    void clear() {
        holdsEvent = false;
    }

    /** Whether the data is itself a CloudEvent, or a batch of them. */
    boolean holdsEvent() {
        return holdsEvent;
    }

    /** Reads the object that is next: its value, and a copy of its other members. */
    void readObject(JsonScanner json) {
        int outer = json.keys().open();
        int attributes = 0;
        boolean hasValue = false;
        for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
            json.peek();
            int from = json.position();
            json.key();
            if (!json.keys().add(json.text)) {
                json.flagRepeatedKey();
            }
            attributes |= bitOf(json.text);
            boolean kept = isKept(json.text);
            if (isValue(json.text)) {
                if (hasValue) {
                    json.flag("data has the key " + json.text.quoted() + " and another that differs only in case");
                }
                hasValue = true;
                readValue(json, !kept);
            } else {
                json.skip(DEPTH + 1);
            }
            if (kept) {
                json.copyFrom(from, draft.data);
                draft.data.putByte(',');
            }
        }
        json.keys().close(outer);
        holdsEvent = isEvent(attributes);
    }

    /** Reads data that is next and is neither an object nor a string. The caller keeps it. */
    void readOther(JsonScanner json) {
        int first = json.peek();
        int from = json.position();
        json.skip(DEPTH);
        if (startsNumber(first)) {
            json.flag(Decimals.read(json.text, draft.value));
        } else if (first == '[') {
            holdsEvent = isBatch(json.since(from));
        }
    }

    /** Reads {@code data_base64}, and so the body in binary mode. Returns what is wrong with it, if anything. */
    @Nullable
    String readBase64(String sent, Declared declared) {
        Bytes content;
        try {
            content = Text.withoutByteOrderMark(
                    Bytes.of(Base64.getDecoder().decode(sent.replace("\n", "").replace("\r", ""))));
        } catch (IllegalArgumentException e) {
            return "'data_base64' is not Base64";
        }
        JsonScanner json = new JsonScanner(content);
        if (declared == Declared.JSON && OpaqueData.beginsAsUtf16(content)) {
            return NOT_UTF_8;
        }
        return declared == Declared.JSON && json.peek() >= 0
                ? readJson(json)
                : readOpaque(content, declared, "data_base64", sent);
    }

    /** Reads a {@code data} that is a string. A string is itself JSON, so a JSON content type says nothing of it. */
    @Nullable
    String readString(Text sent, Declared declared) {
        return readOpaque(sent.bytes(), declared, "data", sent.toString());
    }

    private void readValue(JsonScanner json, boolean dropped) {
        int first = json.peek();
        if (first == '"' || first == 'n' || startsNumber(first)) {
            json.skip(DEPTH + 1);
            json.flag(first == 'n' ? null : Decimals.read(json.text, draft.value));
            if (dropped && first == '"') {
                draft.spelling.set(json.text);
            }
        } else {
            String problem = "data." + json.text + " must be a number or a numeric string";
            json.skip(DEPTH + 1);
            json.flag(problem);
        }
    }

    /** As if the same JSON stood after {@code "data":} in a structured event. */
    private @Nullable String readJson(JsonScanner json) {
        int first = json.peek();
        int from = json.position();
        try {
            if (first == '{') {
                readObject(json);
            } else if (first == '"') {
                json.string();
                json.flag(readString(json.text, Declared.JSON));
            } else {
                readOther(json);
                if (first != 'n') {
                    keep("data", json.since(from));
                }
            }
            return problemAtEnd(json);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }

    /**
     * SDKs wrap JSON that they were handed as bytes or text. Treating that as opaque would count the event and bill
     * nothing, so a JSON object or a number is read as the data, unless its type says that this may be chance.
     */
    private @Nullable String readOpaque(Bytes wrapped, Declared declared, String key, String sent) {
        if (declared == Declared.BINARY && !OpaqueData.beginsAsObject(wrapped)) {
            keep(key, Json.encode(sent));
            return null;
        }
        Bytes content = unquoted(wrapped);
        if (content == null) {
            return "the data is JSON that was quoted more than " + MAX_QUOTINGS + " times";
        }
        JsonScanner json = new JsonScanner(content);
        if (json.peek() == '{') {
            try {
                readObject(json);
                return problemAtEnd(json);
            } catch (JsonScanner.Broken e) {
                if (!declared.isKept() || OpaqueData.resemblesObject(content)) {
                    return "the data is " + e.getMessage();
                }
                draft.value.setAbsent();
                draft.spelling.set(Text.EMPTY);
                draft.data.truncate(0);
            }
        }
        if (OpaqueData.isObjectInUtf16(content) || (declared == Declared.TEXT && !OpaqueData.isUtf8Text(content))) {
            return NOT_UTF_8;
        }
        keep(key, Json.encode(sent));
        holdsEvent = isBatch(content);
        String text = new String(content.array(), content.offset(), content.length(), UTF_8).strip();
        if (!Decimals.isNumber(text)) {
            return null;
        }
        return declared == Declared.UNKNOWN && key.equals("data_base64")
                ? "the data's bytes spell a number, but under its content type that may be chance;"
                        + " declare an amount as application/json or text/plain"
                : Decimals.read(Text.of(text), draft.value);
    }

    /** What is inside, if the content is one JSON string, and so on; null if that goes too deep. */
    private static @Nullable Bytes unquoted(Bytes wrapped) {
        Bytes content = wrapped;
        for (int quotings = 0; quotings <= MAX_QUOTINGS; quotings++) {
            content = Text.withoutByteOrderMark(content);
            JsonScanner json = new JsonScanner(content);
            if (json.peek() != '"') {
                return content;
            }
            try {
                json.string();
            } catch (JsonScanner.Broken noString) {
                return content;
            }
            if (problemAtEnd(json) != null) {
                return content;
            }
            content = json.text.bytes();
        }
        return null;
    }

    /** Whether it is an array that starts with a CloudEvent. */
    private static boolean isBatch(Bytes content) {
        JsonScanner json = new JsonScanner(content);
        int attributes = 0;
        try {
            boolean more = json.peek() == '[' && json.enter(']') && json.peek() == '{' && json.enter('}');
            for (; more; more = json.hasNext('}')) {
                json.key();
                attributes |= bitOf(json.text);
                json.skip(DEPTH + 2);
            }
        } catch (JsonScanner.Broken noJson) {
            return false;
        }
        return isEvent(attributes);
    }

    private static int bitOf(Text key) {
        Attribute attribute = Attribute.of(key);
        return attribute == null ? 0 : attribute.bit();
    }

    /** Ordinary data may well have an id, a source and a type. */
    private static boolean isEvent(int attributes) {
        boolean named = (attributes & NAMED) == NAMED;
        boolean hasContent = (attributes & CONTENT) != 0;
        return (attributes & Attribute.SPECVERSION.bit()) != 0 ? named || hasContent : named && hasContent;
    }

    private static @Nullable String problemAtEnd(JsonScanner json) {
        return json.peek() >= 0 ? "more follows the data's JSON" : json.takeFlaw();
    }

    private void keep(String key, Bytes json) {
        draft.attributes.putRaw(Json.encode(key)).putByte(':').putRaw(json).putByte(',');
    }
}
