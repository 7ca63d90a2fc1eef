package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link ParsedPiece}s of a reader's {@link Dictionary}. Each is parsed when a job first needs it. */
public final class Pieces {
    final Names definitions = new Names(1);
    private @Nullable ParsedPiece[] parsed = {ParsedPiece.WHOLE};

    Pieces() {}

    void define(Bytes more) {
        definitions.define(more);
        if (parsed.length <= definitions.size()) {
            parsed = Arrays.copyOf(parsed, 2 * definitions.size());
        }
    }

    /** Threads that race here only repeat some work. */
    ParsedPiece get(int number) {
        ParsedPiece piece = parsed[number];
        if (piece == null) {
            piece = new ParsedPiece(number, definitions.decode(number - 1).getBytes());
            parsed[number] = piece;
        }
        return piece;
    }
}
