package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Words;

/** A JSON number that has no sign or exponent, and ends within a word, as most do. Each method takes that word. */
final class ShortNumber {
    private ShortNumber() {}

    /** 0 if the word begins with no such number. */
    static int length(long word) {
        long others = Words.nonDigits(word);
        int whole = Words.first(others);
        boolean point = (byte) (word >>> (whole * Byte.SIZE)) == '.';
        int length = point ? Words.first(others & (others - 1)) : whole;
        boolean plain = whole > 0
                && length < Long.BYTES
                && length != whole + 1
                && ((byte) word != '0' || whole == 1)
                && ((byte) (word >>> (length * Byte.SIZE)) | 0x20) != 'e';
        return plain ? length : 0;
    }

    static int scale(long word, int length) {
        return Math.max(0, length - 1 - Words.leadingDigits(word));
    }

    /** Without the point. */
    static int digits(long word, int length) {
        int whole = Words.leadingDigits(word);
        long before = (1L << (whole * Byte.SIZE)) - 1;
        return Words.number((word & before) | (word >>> Byte.SIZE & ~before), Math.max(whole, length - 1));
    }
}
