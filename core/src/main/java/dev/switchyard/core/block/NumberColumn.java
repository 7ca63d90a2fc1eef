package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Gathers numbers, and writes them as {@link PackedNumbers}.  */
final class NumberColumn {
    private static final long[] NONE = {};

    /** Two such numbers and the bits left over from the last byte fit in a word. */
    private static final int WIDEST_IN_PAIRS = 28;

    private long[] values = NONE;
    private int size;

    void add(long value) {
        if (size >= values.length) {
            values = Arrays.copyOf(values, 2 * size + 8);
        }
        values[size++] = value;
    }

    int size() {
        return size;
    }

    /** Empties the column. */
    void writeTo(Encoder out) {
        long[] all = values;
        long base = size == 0 ? 0 : all[0];
        long most = base;
        for (int row = 1; row < size; row++) {
            // These branches are seldom taken, so they cost less than a chain of minimums would.
            if (all[row] < base) {
                base = all[row];
            } else if (all[row] > most) {
                most = all[row];
            }
        }
        int width = PackedNumbers.widthFor(most - base);
        out.putSigned(base).putByte(width);
        int start = out.size();
        byte[] into = out.extend(PackedNumbers.bytes(size, width));
        if (width > WIDEST_IN_PAIRS) {
            pack(into, start, size, width, base);
        } else if (width > 0) {
            pack(into, start, pair(width, base), 2 * width, 0);
        }
        size = 0;
    }

    /** Writes each number divided by a unit, of which it must be a multiple. */
    void writeTo(Encoder out, long unit) {
        // A division that leaves no remainder is a shift and a multiplication.
        int twos = Long.numberOfTrailingZeros(unit);
        long inverse = inverseOf(unit >>> twos);
        long[] all = values;
        for (int row = 0; row < size; row++) {
            all[row] = (all[row] >> twos) * inverse;
        }

        writeTo(out);
    }

    /** Joins the numbers' distances from the least two by two, and returns how many pairs there are. */
    private int pair(int width, long base) {
        add(base);
        long[] all = values;
        int pairs = size / 2;
        for (int i = 0; i < pairs; i++) {
            all[i] = (all[2 * i] - base) | (all[2 * i + 1] - base) << width;
        }
        return pairs;
    }

    private void pack(byte[] into, int start, int count, int width, long base) {
        long[] all = values;
        long word = 0;
        int at = start;
        int bits = 0;
        for (int row = 0; row < count; row++) {
            word |= (all[row] - base) << bits;
            Encoder.putFixedAt(into, at, word);
            bits += width;
            at += bits >>> 3;
            word = width == Long.SIZE ? 0 : word >>> (bits & ~7);
            bits &= 7;
        }
    }

    /** Modulo 2 to the 64th, by Newton's method. */
    private static long inverseOf(long odd) {
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }
}
