package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Piece;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link ParsedPiece}s of a reader's {@link Dictionary}. Each is parsed when a job first needs it. */
public final class Pieces {
    final Names definitions = new Names(1);
    private @Nullable ParsedPiece[] parsed = {ParsedPiece.WHOLE};

    /** For those who need only text, and so none of a job's objects. */
    private @Nullable Piece[] plain = {ParsedPiece.WHOLE};

    Pieces() {}

    void define(Bytes more) {
        definitions.define(more);
        makeRoom();
    }

    /** @param definition without its length */
    void add(Bytes definition) {
        int start = definitions.offset(definitions.size());
        byte[] text = definitions.room(definition.length() + Integer.BYTES);
        int from = Encoder.putVarintAt(text, start, definition.length());
        System.arraycopy(definition.array(), definition.offset(), text, from, definition.length());
        definitions.keep(from + definition.length() - start);
        makeRoom();
    }

    private void makeRoom() {
        if (parsed.length <= definitions.size()) {
            parsed = Arrays.copyOf(parsed, 2 * definitions.size());
            plain = Arrays.copyOf(plain, parsed.length);
        }
    }

    void clear() {
        Arrays.fill(parsed, 1, definitions.size() + 1, null);
        Arrays.fill(plain, 1, definitions.size() + 1, null);
        definitions.clear();
    }

    /** Threads that race here only repeat some work. */
    Piece plain(int number) {
        Piece piece = plain[number];
        if (piece == null) {
            piece = new Piece(definitions.decode(number - 1).getBytes());
            plain[number] = piece;
        }
        return piece;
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
