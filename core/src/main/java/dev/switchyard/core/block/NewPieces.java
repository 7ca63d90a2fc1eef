package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;

/** Numbers {@link Piece}s from 1, and gathers their definitions for the next block. */
final class NewPieces {
    /** In the place of a number, if there is no room for the piece. */
    static final int NONE = 0;

    /** Their numbers then take two bytes at most. */
    private static final int MAX_PIECES = (1 << 14) - 1;

    private static final int MAX_BYTES = 1 << 20;

    private final Encoder defined = new Encoder();
    private int count;
    private int bytes;

    int define(int kind, Bytes lead, Bytes text) {
        // Words only save room, so they leave half of it to the pieces without which a rest is stored whole.
        int share = kind == Piece.WORD ? 2 : 1;
        if (count >= MAX_PIECES / share || bytes >= MAX_BYTES / share) {
            return NONE;
        }
        Bytes definition =
                new Encoder().putByte(kind).putBytes(lead).putRaw(text).bytes();
        defined.putBytes(definition);
        bytes += definition.length();
        return ++count;
    }

    int definedBytes() {
        return defined.size();
    }

    /** Those since the last call, valid until the next definition. */
    Bytes take() {
        Bytes taken = defined.bytes();
        defined.truncate(0);
        return taken;
    }
}
