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

    private static final int HEAD_BYTES = 2 * Long.BYTES;

    final int number;
    final FieldWriter[] fields;
    /** How many events of the present block have it. */
    int rows;

    private final byte[] text;
    /** Where the text before each hole ends, and then where all of it does. */
    private final int[] ends;
    /** For each such stretch of text, its first two words and their masks. Most are no longer. */
    private final long[] heads;

    Shape(int number, Bytes withHoles) {
        this.number = number;
        text = Arrays.copyOf(withHoles.copy(), withHoles.length() + Long.BYTES);
        ends = IntStream.rangeClosed(0, withHoles.length())
                .filter(at -> at == withHoles.length() || text[at] == HOLE)
                .toArray();
        heads = new long[4 * ends.length];
        for (int part = 0, start = 0; part < ends.length; start = ends[part++] + 1) {
            for (int word = 0; word < 2; word++) {
                long mask = Words.mask(ends[part] - start - word * Long.BYTES);
                heads[4 * part + word] = Words.at(text, start + word * Long.BYTES) & mask;
                heads[4 * part + word + 2] = mask;
            }
        }
        fields = new FieldWriter[ends.length - 1];
        Arrays.setAll(fields, field -> new FieldWriter());
    }

    /** Whether the JSON has this shape. If so, {@code bounds} has the start and the end of each of its values. */
    boolean fits(byte[] json, int from, int end, int[] bounds) {
        int at = from;
        int start = 0;
        for (int field = 0; ; field++) {
            int length = ends[field] - start;
            if (length > end - at || !hasPart(field, json, at, start, length)) {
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

    private boolean hasPart(int part, byte[] json, int at, int start, int length) {
        long difference = ((Words.at(json, at) & heads[4 * part + 2]) ^ heads[4 * part])
                | ((Words.at(json, at + Long.BYTES) & heads[4 * part + 3]) ^ heads[4 * part + 1]);
        return difference == 0
                && (length <= HEAD_BYTES
                        || Words.same(json, at + HEAD_BYTES, text, start + HEAD_BYTES, length - HEAD_BYTES));
    }
}
