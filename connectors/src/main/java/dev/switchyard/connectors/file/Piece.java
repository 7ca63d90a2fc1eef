package dev.switchyard.connectors.file;

import dev.switchyard.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/** Either a JSON value, which may not be a valid event, or a problem. */
record Piece(long line, Bytes text, @Nullable String problem) {
    static final int MAX_BYTES = 1 << 20;

    static Piece tooLong(long line) {
        return new Piece(line, Bytes.EMPTY, "the event is longer than " + MAX_BYTES + " bytes");
    }
}
