package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;

/**
 * Reads a time with an offset, with no allocation. Beyond RFC 3339 it takes what
 * common libraries print and can mean only one thing: no seconds, and offsets such as {@code +0530} or {@code +05}.
 */
public final class Rfc3339 {
    private static final String SHAPE = "is not an RFC 3339 time such as 2027-01-04T10:05:59Z";
    private static final int MINUTES_END = "2027-01-04T10:05".length();
    private static final int CLOCK_START = "2027-01-04T".length();
    private static final int CLOCK_END = CLOCK_START + Long.BYTES;
    private static final long ZERO_CLOCK = Words.at(Text.of("00:00:00").array, 0);
    private static final int USUAL_BYTES = MINUTES_END + Long.BYTES;
    private static final long ZERO_SECONDS = Words.at(Text.of(":00.000Z").array, 0);

    /** For each byte of those, 127 less the most that it may differ by. A leap second is not usual. */
    private static final long SECONDS_ROOM = 0x7F7676767F767A7FL;

    /** No minute before this is clamped in part. */
    private static final long FAR_NANOS = Long.MAX_VALUE / 2;

    private static final int[] NANOS_BY_DIGITS = {0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1000, 100, 10
    };

    /** The text of the last day read, which the next time nearly always shares. */
    private long dayHead;

    private long dayTail;
    private long dayS = Long.MIN_VALUE;

    /** Likewise of the last minute in the usual form. */
    private long minuteHead;

    private long minuteTail;
    private long minuteNanos;
    private boolean hasMinute;

    private long lastS;
    private int lastNano;

    Rfc3339() {}

    /** Throws {@link DateTimeException}, with a message that names the cause. */
    public static Instant parse(String text) {
        return Instant.ofEpochSecond(0, new Rfc3339().nanos(Text.of(text)));
    }

    long nanos(Text text) {
        try {
            return readAny(text.array, text.offset, text.end());
        } catch (DateTimeException e) {
            throw new DateTimeException(text.quoted() + " " + e.getMessage(), e);
        }
    }

    /** The time that was last read, not clamped. */
    Instant last() {
        return Instant.ofEpochSecond(lastS, lastNano);
    }

    long read(byte[] text, int from, int end) {
        if (end - from == USUAL_BYTES) {
            // The usual form, as in 2027-01-04T10:05:59.123Z, and mostly in the minute of the last.
            long first = Decoder.fixedAt(text, from);
            long second = Decoder.fixedAt(text, from + Long.BYTES);
            long last = Decoder.fixedAt(text, from + MINUTES_END) ^ ZERO_SECONDS;
            if (((last | (last + SECONDS_ROOM)) & Words.HIGH_BITS) == 0) {
                long pairs = last * 10 + (last >>> Byte.SIZE);
                long nanos = ((pairs >>> 8 & 0xFF) * 1000 + (pairs >>> 32 & 0xFF) * 10 + (last >>> 48)) * 1_000_000;
                if (first != minuteHead || second != minuteTail || !hasMinute) {
                    long whole = readAny(text, from, end);
                    minuteHead = first;
                    minuteTail = second;
                    minuteNanos = whole - nanos;
                    hasMinute = whole > 0 && whole < FAR_NANOS;
                }
                return minuteNanos + nanos;
            }
        }
        return readAny(text, from, end);
    }

    private long readAny(byte[] text, int from, int end) {
        require(end - from >= MINUTES_END);
        long head = Words.at(text, from);
        long tail = Words.at(text, from + Long.BYTES) & Words.mask(3);
        if (head != dayHead || tail != dayTail || dayS == Long.MIN_VALUE) {
            dayS = readDay(text, from);
            dayHead = head;
            dayTail = tail;
        }
        long clock = Words.at(text, from + CLOCK_START) ^ ZERO_CLOCK;
        if (end - from >= CLOCK_END && isClock(clock)) {
            long pairs = clock * 10 + (clock >>> Byte.SIZE);
            long hour = pairs & 0xFF;
            long minute = pairs >>> 24 & 0xFF;
            long second = pairs >>> 48 & 0xFF;
            require(hour <= 23 && minute <= 59 && second <= 60);
            return readFraction(text, from + CLOCK_END, end, dayS + hour * 3600 + minute * 60, (int) second);
        }
        require(text[from + 13] == ':');
        long minuteS = dayS + pair(text, from + 11, 23) * 3600L + pair(text, from + 14, 59) * 60L;
        return finish(minuteS - offsetS(text, from + MINUTES_END, end), 0, 0);
    }

    /** Whether three pairs of digits stood around two colons. */
    private static boolean isClock(long minusZeros) {
        return ((minusZeros | (minusZeros + 0x76767F76767F7676L)) & Words.HIGH_BITS) == 0;
    }

    private long readFraction(byte[] text, int from, int end, long minuteS, int second) {
        int at = from;
        int nano = 0;
        if (end - at >= 2 && text[at] == '.' && Text.isDigit(text[at + 1])) {
            long word = Words.at(text, ++at);
            int digits = Math.min(end - at, Words.leadingDigits(word));
            nano = Words.number(word, digits) * NANOS_BY_DIGITS[digits];
            at += digits;
            // Digits past the ninth are dropped, never rounded: rounding could cross into the next window.
            for (int unit = 1; at < end && Text.isDigit(text[at]); unit = 0) {
                nano += (text[at++] - '0') * unit;
            }
        }
        return finish(minuteS - offsetS(text, at, end), second, nano);
    }

    /** A leap second belongs to the minute that it ends. */
    private long finish(long utcMinuteS, int second, int nano) {
        lastS = utcMinuteS + Math.min(second, 59);
        lastNano = second == 60 ? 999_999_999 : nano;
        return EventFormat.nanos(lastS, lastNano);
    }

    private static long readDay(byte[] text, int from) {
        require(text[from + 4] == '-' && text[from + 7] == '-');
        require(text[from + 10] == 'T' || text[from + 10] == 't' || text[from + 10] == ' ');
        return epochDay(text, from) * 86_400;
    }

    private static long epochDay(byte[] text, int at) {
        int year = pair(text, at, 99) * 100 + pair(text, at + 2, 99);
        int month = pair(text, at + 5, 99);
        int day = pair(text, at + 8, 99);
        try {
            return LocalDate.of(year, month, day).toEpochDay();
        } catch (DateTimeException e) {
            throw new DateTimeException("names a day that does not exist", e);
        }
    }

    private static int offsetS(byte[] text, int at, int end) {
        int length = end - at;
        if (length == 0) {
            throw new DateTimeException("has no offset: add Z for UTC, or one such as +05:30");
        }
        byte sign = text[at];
        if (length == 1 && (sign == 'Z' || sign == 'z')) {
            return 0;
        }
        require((sign == '+' || sign == '-') && (length == 3 || length == 5 || (length == 6 && text[at + 3] == ':')));
        int seconds = pair(text, at + 1, 23) * 3600 + (length == 3 ? 0 : pair(text, end - 2, 59) * 60);
        return sign == '-' ? -seconds : seconds;
    }

    private static int pair(byte[] text, int at, int max) {
        int value = (text[at] - '0') * 10 + text[at + 1] - '0';
        require(Text.isDigit(text[at]) && Text.isDigit(text[at + 1]) && value <= max);
        return value;
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new DateTimeException(SHAPE);
        }
    }
}
