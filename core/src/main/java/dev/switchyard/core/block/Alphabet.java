package dev.switchyard.core.block;

import dev.switchyard.protocol.Words;
import java.util.Arrays;

/** The characters of a kind of id. Eight of them are stored in as many bytes as each needs bits. Narrower ones come first. */
enum Alphabet {
    HEX(1, "0123456789abcdef"),
    UPPER_HEX(2, "0123456789ABCDEF"),
    /** Crockford's, as in a ULID. */
    BASE_32(3, "0123456789ABCDEFGHJKMNPQRSTVWXYZ"),
    LOWER_BASE_32(4, "0123456789abcdefghjkmnpqrstvwxyz"),
    /** It includes base 36 and base 62. */
    BASE_64(5, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_");

    /** Every alphabet begins with this character. */
    private static final long ZEROS = Words.ONES * '0';

    /** As it is stored. */
    final int code;

    final int bits;

    private final String characters;

    /** For each alphabet, two characters for the bits of each two values. One table of a fixed size spares checks of bounds. */
    private static final char[] SPELLINGS = new char[8 << 12];

    /** The reverse, with -1 for other characters. Only nodes need it. An alphabet uses a few kilobytes of its part. */
    private static final class Values {
        static final short[] OF_PAIRS = new short[8 << 15];

        static {
            Arrays.fill(OF_PAIRS, (short) -1);
            for (Alphabet alphabet : values()) {
                for (int pair = 0; pair < 1 << (2 * alphabet.bits); pair++) {
                    OF_PAIRS[alphabet.code << 15 | SPELLINGS[alphabet.code << 12 | pair]] = (short) pair;
                }
            }
        }

        private Values() {}
    }

    static {
        for (Alphabet alphabet : values()) {
            String text = alphabet.characters;
            for (int pair = 0; pair < text.length() * text.length(); pair++) {
                SPELLINGS[alphabet.code << 12 | pair] =
                        (char) (text.charAt(pair % text.length()) | text.charAt(pair / text.length()) << Byte.SIZE);
            }
        }
    }

    Alphabet(int code, String characters) {
        this.code = code;
        this.characters = characters;
        bits = Integer.numberOfTrailingZeros(characters.length());
    }

    boolean hasAll(byte[] text, int from, int end) {
        int at = from;
        while (at < end && packFirst(Words.at(text, at), Math.min(Long.BYTES, end - at)) >= 0) {
            at += Long.BYTES;
        }
        return at >= end;
    }

    /** As {@link #pack}, for so many of the characters. */
    long packFirst(long word, int count) {
        long mask = Words.firstBytes(count);
        return pack((word & mask) | (ZEROS & ~mask));
    }

    /** The values of eight characters, the first lowest. Negative if one is not of this alphabet. */
    long pack(long word) {
        int step = 2 * bits;
        long first = valueOf((int) word) | valueOf((int) (word >>> 16)) << step;
        long second = valueOf((int) (word >>> 32)) | valueOf((int) (word >>> 48)) << step;
        return first | second << (2 * step) | (-((word & Words.HIGH_BITS) >>> 1) & Long.MIN_VALUE);
    }

    private long valueOf(int pair) {
        return Values.OF_PAIRS[(code << 15 | (pair & 0x7FFF)) & (Values.OF_PAIRS.length - 1)];
    }

    /** The reverse. It ignores the bits past eight values. */
    long spell(long packed) {
        int step = 2 * bits;
        return textOf(packed)
                | textOf(packed >>> step) << 16
                | textOf(packed >>> (2 * step)) << 32
                | textOf(packed >>> (3 * step)) << 48;
    }

    private long textOf(long pair) {
        return SPELLINGS[(code << 12 | ((int) pair & ((1 << (2 * bits)) - 1))) & (SPELLINGS.length - 1)];
    }
}
