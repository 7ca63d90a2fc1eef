package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;

/** Halves text that is all digits and lower-case hex, as hashes, trace ids and numbers in strings are. */
final class Nibbles {
    private static final byte[] DIGITS = Bytes.utf8("0123456789abcdef").array();

    private Nibbles() {}

    /** Appends four bytes for each eight characters or fewer. If some character is no such digit, it returns false instead. */
    static boolean pack(Bytes text, Encoder out) {
        int start = out.size();
        for (int at = 0; at < text.length(); at += Long.BYTES) {
            long mask = Words.mask(text.length() - at);
            long packed = Words.hex((Words.at(text.array(), text.offset() + at) & mask) | (Words.ONES * '0' & ~mask));
            if (packed < 0) {
                out.truncate(start);
                return false;
            }
            out.putFixed(packed).truncate(out.size() - Integer.BYTES);
        }
        return true;
    }

    static int bytesFor(int characters) {
        return (characters + Long.BYTES - 1) / Long.BYTES * Integer.BYTES;
    }

    static Encoder unpack(Bytes packed, int from, int to, Encoder out) {
        for (int at = from; at < to; at++) {
            out.putByte(DIGITS[packed.array()[packed.offset() + at / 2] >>> (at % 2 == 0 ? 4 : 0) & 0xF]);
        }
        return out;
    }
}
