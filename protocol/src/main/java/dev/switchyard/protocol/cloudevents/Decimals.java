package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Words;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Says what an amount is, in {@code data.value} and in any other field, and reads it exactly. */
public final class Decimals {
    private static final Pattern NUMBER = Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");
    private static final int MAX_CHARS = 200;
    private static final String TOO_WIDE = "has more than " + Amount.MAX_DIGITS + " digits on one side of the point";

    private Decimals() {}

    /** Returns what is wrong with the text, or null once the amount is set. */
    static @Nullable String read(Text text, Amount into) {
        if (readPlain(text.array, text.offset, text.length, into)) {
            return null;
        }
        String problem = readAny(text.toString(), into);
        return problem == null ? null : "data.value " + text.quoted() + " " + problem;
    }

    /** As {@link #read}, but it only says whether the amount is set. */
    static boolean tryRead(byte[] text, int offset, int length, Amount into) {
        return readPlain(text, offset, length, into) || readAny(new String(text, offset, length, UTF_8), into) == null;
    }

    /** Null if the text could not be an event's value. */
    public static @Nullable BigDecimal amountOf(String text) {
        Amount amount = new Amount();
        return text.length() <= MAX_CHARS && read(Text.of(text), amount) == null ? amount.toBigDecimal() : null;
    }

    /** Whether a number has no exponent, and no sign, point or zero that it could do without. */
    static boolean isShortest(byte[] text, int offset, int length) {
        int first = text[offset] == '-' ? offset + 1 : offset;
        int last = offset + length - 1;
        boolean fraction = false;
        for (int at = first; at <= last; at++) {
            if (text[at] == '.' && at > first && at < last) {
                fraction = true;
            } else if (!Text.isDigit(text[at])) {
                return false;
            }
        }
        boolean leadingZero =
                first <= last && text[first] == '0' && (first < last ? text[first + 1] != '.' : first > offset);
        return !leadingZero && !(fraction && text[last] == '0');
    }

    static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    private static boolean readPlain(byte[] text, int offset, int length, Amount into) {
        if (length == 0 || length > Amount.MAX_NARROW_SCALE) {
            return false;
        }
        long word = Words.at(text, offset);
        int whole = Words.leadingDigits(word);
        if (length <= whole) {
            into.set(Words.number(word, length), 0);
            return true;
        }
        long withoutPoint = (word & Words.mask(whole)) | (word >>> Byte.SIZE & ~Words.mask(whole));
        if (whole > 0 && text[offset + whole] == '.' && length - 1 <= Math.min(7, Words.leadingDigits(withoutPoint))) {
            into.set(Words.number(withoutPoint, length - 1), length - 1 - whole);
            return true;
        }
        return readLong(text, offset, length, into);
    }

    private static boolean readLong(byte[] text, int offset, int length, Amount into) {
        int end = offset + length;
        int first = text[offset] == '-' ? offset + 1 : offset;
        int point = -1;
        long digits = 0;
        for (int at = first; at < end; at++) {
            byte c = text[at];
            if (Text.isDigit(c)) {
                digits = digits * 10 + c - '0';
            } else if (c == '.' && point < 0 && at > first) {
                point = at;
            } else {
                return false;
            }
        }
        into.set(first == offset ? digits : -digits, point < 0 ? 0 : end - point - 1);
        return first < end;
    }

    private static @Nullable String readAny(String text, Amount into) {
        if (!isNumber(text)) {
            return "is not a decimal number such as 1536 or -0.25";
        }
        if (text.length() > MAX_CHARS) {
            return TOO_WIDE;
        }
        try {
            // The digits are counted before the exponent is applied, so 1e999999999 costs nothing.
            BigDecimal value = new BigDecimal(text).stripTrailingZeros();
            if (!into.set(value).fits(Amount.MAX_DIGITS)) {
                return TOO_WIDE;
            }
            into.set(value.setScale(Math.max(0, value.scale())));
            return null;
        } catch (NumberFormatException | ArithmeticException exponentOverflow) {
            return TOO_WIDE;
        }
    }
}
