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
    /** The events of the present batch that have it, as a chain through {@link RestBatch}. */
    int firstInBatch = RestBatch.END;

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

    /**
     * Tries this shape on some rests at once, a field at a time. One rest's values can only be found one after another, but
     * the processor overlaps those of different rests.
     *
     * @param events places in the batch. Those that have this shape are moved to the front, in order.
     * @return how many have it. The batch then has the bounds of their values.
     */
    int fit(RestBatch batch, int[] events, int count) {
        int fitting = count;
        int[] starts = batch.starts;
        for (int field = 0; field < fields.length && fitting > 0; field++) {
            fitting = keepWithPart(field, batch, starts, events, fitting);
            fitting = batch.findValues(field, starts, partLength(field), events, fitting);
            starts = batch.valueEnds(field);
        }
        fitting = keepWithPart(fields.length, batch, starts, events, fitting);
        return batch.keepEnding(starts, partLength(fields.length), events, fitting);
    }

    private int keepWithPart(int part, RestBatch batch, int[] starts, int[] events, int count) {
        byte[] json = batch.json;
        long first = heads[4 * part];
        long second = heads[4 * part + 1];
        long firstMask = heads[4 * part + 2];
        long secondMask = heads[4 * part + 3];
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int event = events[i];
            int at = starts[event];
            long difference = ((Words.at(json, at) & firstMask) ^ first)
                    | ((Words.at(json, at + Long.BYTES) & secondMask) ^ second);
            events[kept] = event;
            kept += (int) (~(difference | -difference) >>> 63); // No branch, since shapes may be mixed at random.
        }
        return partLength(part) <= HEAD_BYTES ? kept : keepWithTail(part, batch, starts, events, kept);
    }

    private int keepWithTail(int part, RestBatch batch, int[] starts, int[] events, int count) {
        int length = partLength(part) - HEAD_BYTES;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int event = events[i];
            int at = starts[event] + HEAD_BYTES;
            if (length <= batch.ends[event] - at && Words.same(batch.json, at, text, ends[part] - length, length)) {
                events[kept++] = event;
            }
        }
        return kept;
    }

    private int partLength(int part) {
        return part == 0 ? ends[0] : ends[part] - ends[part - 1] - 1;
    }
}
