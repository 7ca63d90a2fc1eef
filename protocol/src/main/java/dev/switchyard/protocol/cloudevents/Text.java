package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/** A stretch of UTF-8 that is pointed at other bytes again and again, so that reading an event allocates nothing. */
final class Text {
    static final Text EMPTY = of("");

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final int MAX_QUOTED_CHARS = 60;

    byte[] array = Bytes.EMPTY.array();
    int offset;
    int length;

    static Text of(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        Text result = new Text();
        result.set(Arrays.copyOf(utf8, utf8.length + 2 * Long.BYTES), 0, utf8.length);
        return result;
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
        return length == other.length && Words.same(array, offset, other.array, other.offset, length);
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
