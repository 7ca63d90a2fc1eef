package dev.switchyard.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fixed text with lower-case hex digits at fixed places, as in hashes, UUIDs, trace ids and the names of machines. A text that
 * fits is stored as half a byte for each character from the first such digit to the last.
 */
public final class HexPattern {
    /** Stands for a digit in {@link #text}. No JSON has this byte. */
    private static final byte DIGIT = 0;

    public static final int MAX_BYTES = 128;
    private static final int LEAST_RUN = 4;
    private static final int LEAST_DIGITS = 6;
    private static final byte[] DIGITS = Bytes.utf8("0123456789abcdef").array();

    public final byte[] text;
    public final int packedBytes;

    private final int firstDigit;

    /** For each eight characters from the first digit on: the fixed ones, their mask, and the mask of the digits. */
    private final long[] words;

    HexPattern(byte[] text) {
        this.text = text;
        int first = text.length;
        int last = 0;
        for (int at = 0; at < text.length; at++) {
            if (text[at] == DIGIT) {
                first = Math.min(first, at);
                last = at;
            }
        }
        firstDigit = first;
        packedBytes = (last - first) / 2 + 1;
        words = new long[3 * ((text.length - first + Long.BYTES - 1) / Long.BYTES)];
        for (int place = 0; first + place < text.length; place++) {
            int word = 3 * (place / Long.BYTES);
            int shift = place % Long.BYTES * Byte.SIZE;
            words[word] |= (text[first + place] & 0xFFL) << shift;
            words[word + (text[first + place] == DIGIT ? 2 : 1)] |= 0xFFL << shift;
        }
    }

    /** The pattern that others like this text are likely to have; null if it has few digits. */
    public static @Nullable HexPattern guess(byte[] sample, int from, int length) {
        if (length < LEAST_DIGITS || length > MAX_BYTES) {
            return null;
        }
        byte[] text = Arrays.copyOfRange(sample, from, from + length);
        int digits = 0;
        for (int at = 0, runStart = 0; at <= length; at++) {
            if (at == length || Arrays.binarySearch(DIGITS, text[at]) < 0) {
                if (at - runStart >= LEAST_RUN) {
                    Arrays.fill(text, runStart, at, DIGIT);
                    digits += at - runStart;
                }
                runStart = at + 1;
            }
        }
        return digits >= LEAST_DIGITS ? new HexPattern(text) : null;
    }

    /** Writes {@link #packedBytes}, and up to as many as the text has after them. Returns whether the text fits. */
    public boolean pack(byte[] json, int from, int length, byte[] out, int at) {
        if (length != text.length || !Words.same(json, from, text, 0, firstDigit)) {
            return false;
        }
        int word = 0;
        do {
            long next = Words.at(json, from + firstDigit + word * Long.BYTES);
            long digits = words[3 * word + 2];
            long packed = Words.hex((next & digits) | (Words.ONES * '0' & ~digits));
            if (packed < 0 || (next & words[3 * word + 1]) != words[3 * word]) {
                return false;
            }
            Encoder.putFixedAt(out, at + word * Integer.BYTES, packed);
        } while (3 * ++word != words.length);
        return true;
    }

    void unpack(Bytes packed, Encoder out) {
        for (int at = 0; at < text.length; at++) {
            out.putByte(text[at] == DIGIT ? digitAt(packed, at - firstDigit) : text[at]);
        }
    }

    public static byte digitAt(Bytes packed, int place) {
        return DIGITS[packed.array()[packed.offset() + place / 2] >>> (place % 2 == 0 ? 4 : 0) & 0xF];
    }
}
