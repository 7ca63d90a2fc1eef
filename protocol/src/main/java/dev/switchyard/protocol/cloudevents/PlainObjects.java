package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/** Recognises the usual line of JSON Lines at a fraction of a general parser's cost. For one thread. */
public final class PlainObjects extends ValueScanner {
    /** A text is read only if its array goes on for this many bytes. */
    public static final int SPARE_BYTES = SLACK;

    /** Below every limit that Jackson has on a length. */
    private static final int MAX_BYTES = 32 << 10;

    public PlainObjects() {
        super(EventScanner.MAX_KEYS);
    }

    /** The text without the space at its end, if that is plainly one valid JSON object. Null says nothing. */
    public @Nullable Bytes only(Bytes text) {
        begin(text.array(), text.end());
        if (text.isEmpty() || text.length() > MAX_BYTES || limit != text.end() || json[text.offset()] != '{') {
            return null;
        }
        int end = value(text.offset(), 1);
        while (limit > end && Text.isSpace(json[limit - 1])) {
            limit--;
        }
        return end == limit ? new Bytes(json, text.offset(), end - text.offset()) : null;
    }
}
