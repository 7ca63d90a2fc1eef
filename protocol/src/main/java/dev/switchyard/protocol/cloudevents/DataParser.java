package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Reads an event's {@code data}, however it was wrapped. */
final class DataParser {
    private static final Text VALUE = Text.of("value");
    private static final int DEPTH = 2;

    private final EventDraft draft;

    /** What {@code datacontenttype} says. */
    enum Declared {
        NOTHING,
        JSON,
        OTHER
    }

    DataParser(EventDraft draft) {
        this.draft = draft;
    }

    static boolean isValue(Text key) {
        return key.sameAs(VALUE);
    }

    /** Reads the object that is next: its value, and a copy of its other members. */
    void readObject(JsonScanner json) {
        int outer = json.keys().open();
        for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
            json.peek();
            int from = json.position();
            json.key();
            if (!json.keys().add(json.text)) {
                json.flagRepeatedKey();
            }
            if (isValue(json.text)) {
                readValue(json);
            } else {
                json.skip(DEPTH + 1);
                json.copyFrom(from, draft.data);
                draft.data.putByte(',');
            }
        }
        json.keys().close(outer);
    }

    /** Reads {@code data_base64}. Returns what is wrong with it, if anything. */
    @Nullable
    String readBase64(String sent, Declared declared) {
        byte[] content;
        try {
            content = Base64.getDecoder().decode(sent.replace("\n", "").replace("\r", ""));
        } catch (IllegalArgumentException e) {
            return "'data_base64' is not Base64";
        }
        return readWrapped(Bytes.of(content), declared, "data_base64", sent);
    }

    /** Reads a {@code data} that is a string. A string is itself JSON, so a JSON content type says nothing of it. */
    @Nullable
    String readString(Text sent, Declared declared) {
        return readWrapped(
                sent.bytes(), declared == Declared.JSON ? Declared.NOTHING : declared, "data", sent.toString());
    }

    private void readValue(JsonScanner json) {
        int first = json.peek();
        json.skip(DEPTH + 1);
        if (first == '"' || first == '-' || Text.isDigit((byte) first)) {
            json.flag(Decimals.read(json.text, draft.value));
        } else if (first != 'n') {
            json.flag("data.value must be a number or a numeric string");
        }
    }

    /**
     * SDKs wrap JSON that they were handed as bytes or text. Treating that as opaque would count the event and bill
     * zero, so whatever is a JSON object is read as the data, whatever type it declares.
     */
    private @Nullable String readWrapped(Bytes wrapped, Declared declared, String key, String sent) {
        Bytes content = Text.withoutByteOrderMark(wrapped);
        JsonScanner json = new JsonScanner(content);
        try {
            if (json.peek() == '{') {
                readObject(json);
                return problemAtEnd(json);
            }
            if (declared == Declared.JSON && json.peek() >= 0) {
                json.skip(DEPTH);
                keep("data", content);
                return problemAtEnd(json);
            }
        } catch (JsonScanner.Broken e) {
            if (declared != Declared.OTHER) {
                return "the data is " + e.getMessage();
            }
            draft.value.setAbsent();
            draft.data.truncate(0);
        }
        keep(key, Json.encode(sent));
        return null;
    }

    private static @Nullable String problemAtEnd(JsonScanner json) {
        return json.peek() >= 0 ? "more follows the data's JSON" : json.takeFlaw();
    }

    private void keep(String key, Bytes json) {
        draft.attributes.putRaw(Json.encode(key)).putByte(':').putRaw(json).putByte(',');
    }
}
