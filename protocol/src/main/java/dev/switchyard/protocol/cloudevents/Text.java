package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A stretch of UTF-8 that is pointed at other bytes again and again, so that reading an event allocates nothing. */
final class Text {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ZEROS = 0x3030303030303030L;
    private static final int MAX_QUOTED_CHARS = 60;

    byte[] array = Bytes.EMPTY.array();
    int offset;
    int length;

    static Text of(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        Text result = new Text();
        result.set(Arrays.copyOf(utf8, utf8.length + Long.BYTES), 0, utf8.length);
        return result;
    }

    /** Eight bytes, with the first one lowest. */
    static long word(byte[] array, int offset) {
        return (long) WORD.get(array, offset);
    }

    /** As {@link #word}, with zeros past the array's end. */
    static long wordOrLess(byte[] array, int offset) {
        return offset <= array.length - Long.BYTES ? word(array, offset) : lastBytes(array, offset);
    }

    private static long lastBytes(byte[] array, int offset) {
        long word = 0;
        for (int at = array.length - 1; at >= offset; at--) {
            word = word << Byte.SIZE | (array[at] & 0xFF);
        }
        return word;
    }

    /** How many of a word's bytes are digits, before the first that is not. */
    static int leadingDigits(long word) {
        long values = word ^ ZEROS;
        // A byte over 9 gets its high bit. A carry can mark only later bytes.
        return Long.numberOfTrailingZeros((values | (values + 0x7676767676767676L)) & 0x8080808080808080L) / Byte.SIZE;
    }

    /** The number that a word's first 1 to 8 bytes spell, which must be digits. */
    static int number(long word, int digits) {
        long values = (word ^ ZEROS) << (Long.SIZE - digits * Byte.SIZE);
        long pairs = (values * 10 + (values >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (int) (quads * 10_000 + (quads >>> 32));
    }

    static boolean isSpace(byte b) {
        return b <= ' ' && (b == ' ' || b == '\n' || b == '\r' || b == '\t');
    }

    static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }

    static Bytes withoutByteOrderMark(Bytes text) {
        int mark = BYTE_ORDER_MARK.length;
        boolean marked = text.length() >= mark
                && Arrays.equals(text.array(), text.offset(), text.offset() + mark, BYTE_ORDER_MARK, 0, mark);
        return marked ? new Bytes(text.array(), text.offset() + mark, text.length() - mark) : text;
    }

    void set(byte[] newArray, int newOffset, int newLength) {
        if (array != newArray) { // Nearly always the same, and storing a reference costs a write barrier.
            array = newArray;
        }
        offset = newOffset;
        length = newLength;
    }

    void set(Text other) {
        set(other.array, other.offset, other.length);
    }

    int end() {
        return offset + length;
    }

    boolean sameAs(Text other) {
        if (length != other.length) {
            return false;
        }
        // Keys are short, and comparing them as one word costs a fraction of the general comparison.
        if (length < Long.BYTES
                && offset <= array.length - Long.BYTES
                && other.offset <= other.array.length - Long.BYTES) {
            return ((word(array, offset) ^ word(other.array, other.offset)) & ((1L << (length * Byte.SIZE)) - 1)) == 0;
        }
        return Arrays.equals(array, offset, end(), other.array, other.offset, other.end());
    }

    /** @param lowerCase ASCII */
    boolean sameIgnoringCase(Text lowerCase) {
        boolean same = length == lowerCase.length;
        for (int i = 0; same && i < length; i++) {
            byte b = array[offset + i];
            same = (b >= 'A' && b <= 'Z' ? b | 0x20 : b) == lowerCase.array[lowerCase.offset + i];
        }
        return same;
    }

    Bytes bytes() {
        return new Bytes(array, offset, length);
    }

    /** Short enough for a message. */
    String quoted() {
        String text = new String(array, offset, Math.min(length, 4 * MAX_QUOTED_CHARS + 1), UTF_8);
        return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARS
                ? "'" + text + "'"
                : "'" + text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...'";
    }

    @Override
    public String toString() {
        return new String(array, offset, length, UTF_8);
    }
}
