package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Words;

/** The JSON values that have no quotes or brackets. */
final class Literals {
    private static final Text NULL = Text.of("null");
    private static final Text TRUE = Text.of("true");
    private static final Text FALSE = Text.of("false");
    /** As much as Jackson reads, which is what a worker parses {@code rest} with. */
    private static final int MAX_NUMBER_BYTES = 1000;

    private static final int MAX_EXPONENT_DIGITS = 9;

    private Literals() {}

    /** Where the literal that starts here ends. */
    static int end(byte[] array, int from, int end) {
        int at = from;
        while (at < end && isPart(array[at])) {
            at++;
        }
        return at;
    }

    /** Takes in what encoders write by mistake, such as {@code NaN}, {@code -Infinity} and {@code None}. */
    static boolean isPart(byte b) {
        return Text.isDigit(b) || ((b | 0x20) >= 'a' && (b | 0x20) <= 'z') || b == '.' || b == '-' || b == '+';
    }

    static boolean isValid(Text text) {
        return numberEnd(text.array, text.offset, text.end()) == text.end()
                || text.sameAs(NULL)
                || text.sameAs(TRUE)
                || text.sameAs(FALSE);
    }

    /** Where the true, false or null that starts here ends, or -1. */
    static int wordEnd(byte[] array, int from, int end) {
        Text expected = array[from] == 't' ? TRUE : array[from] == 'f' ? FALSE : NULL;
        int to = from + expected.length;
        return to <= end && Words.same(array, from, expected.array, 0, expected.length) ? to : -1;
    }

    /** Where the number that starts here ends, or -1. */
    static int numberEnd(byte[] array, int from, int end) {
        int length = ShortNumber.length(Words.at(array, from));
        return length > 0 && length <= end - from ? from + length : anyNumberEnd(array, from, end);
    }

    private static int anyNumberEnd(byte[] array, int from, int end) {
        int whole = from < end && array[from] == '-' ? from + 1 : from;
        int at = digitsEnd(array, whole, end);
        boolean valid = at > whole && (array[whole] != '0' || at == whole + 1);
        if (at < end && array[at] == '.') {
            int fraction = at + 1;
            at = digitsEnd(array, fraction, end);
            valid &= at > fraction;
        }
        if (at + 1 < end && (array[at] | 0x20) == 'e') {
            int exponent = array[at + 1] == '+' || array[at + 1] == '-' ? at + 2 : at + 1;
            at = digitsEnd(array, exponent, end);
            valid &= at > exponent && at - exponent <= MAX_EXPONENT_DIGITS;
        }
        return valid && at - from <= MAX_NUMBER_BYTES ? at : -1;
    }

    private static int digitsEnd(byte[] array, int from, int end) {
        for (int at = from; at < end; at += Long.BYTES) {
            int digits = Words.leadingDigits(Words.at(array, at));
            if (digits < Long.BYTES) {
                return Math.min(at + digits, end);
            }
        }
        return end;
    }
}
