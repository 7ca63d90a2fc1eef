package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Piece;
import org.jspecify.annotations.Nullable;

/** A {@link Piece} as a job reads it: with its keys as strings, and its values as objects. */
final class ParsedPiece extends Piece {
    /** For a rest that is kept as text. It has the number 0, and no block defines it. */
    static final ParsedPiece WHOLE = new ParsedPiece(0, Bytes.of(new byte[] {JSON, 0}));

    final int number;

    /** Each but the last opens an object. */
    final String[] keys;

    /** Of a word that a job cannot change, once it has been read. */
    private @Nullable Object constant;

    ParsedPiece(int number, Bytes definition) {
        super(definition);
        this.number = number;
        // A job's keys are mostly literals, which then compare by identity.
        keys = spelledKeys.stream().map(key -> JsonValues.key(key).intern()).toArray(String[]::new);
    }

    @Nullable
    Object value(byte[] stored, int from) {
        return constant != null ? constant : kind == DECIMAL ? decimal(stored, from) : parse(stored, from);
    }

    private @Nullable Object parse(byte[] stored, int from) {
        Object value = JsonValues.parse(appendValue(stored, from, new Encoder()).bytes());
        if (kind == WORD && JsonValues.isScalar(value)) {
            constant = value;
        }
        return value;
    }
}
