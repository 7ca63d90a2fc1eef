package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The keys and punctuation that many events' {@code rest} has in common, as its text with {@link #HOLE} in the place of
 * each value. A writer gathers each of its values in a column.
 */
final class Shape {
    /** No JSON has this byte. */
    static final byte HOLE = 1;

    static final int MAX_FIELDS = 64;
    /** The number that stands for an event without a {@code rest}. */
    static final int NONE = 0;
    /** The number of the shape that is one hole, for a {@code rest} that fits no other. */
    static final int WHOLE = 1;
    /** The number of the first shape that a block defines. */
    static final int FIRST_DEFINED = 2;

    final int number;
    final FieldWriter[] fields;
    /** How many events of the present block have it. */
    int rows;

    private final byte[] text;
    /** Where the text before each hole ends, and then where all of it does. */
    private final int[] ends;

    Shape(int number, Bytes withHoles) {
        this.number = number;
        text = Arrays.copyOf(withHoles.copy(), withHoles.length() + Long.BYTES);
        ends = IntStream.rangeClosed(0, withHoles.length())
                .filter(at -> at == withHoles.length() || text[at] == HOLE)
                .toArray();
        fields = new FieldWriter[ends.length - 1];
        Arrays.setAll(fields, field -> new FieldWriter());
    }

    /** Whether the JSON has this shape. If so, {@code bounds} has the start and the end of each of its values. */
    boolean fits(byte[] json, int from, int end, int[] bounds) {
        int at = from;
        int start = 0;
        for (int field = 0; ; field++) {
            int length = ends[field] - start;
            if (length > end - at || !Words.same(json, at, text, start, length)) {
                return false;
            }
            at += length;
            if (field == fields.length) {
                return at == end;
            }
            bounds[2 * field] = at;
            at = JsonSpans.valueEnd(json, at, end);
            if (at < 0) {
                return false;
            }
            bounds[2 * field + 1] = at;
            start = ends[field] + 1;
        }
    }
}
