package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;

/** Writes long numbers as {@link PackedNumbers}. It works on a copy of them. */
final class NumberColumn {
    private static final long[] NONE = {};
    private static final long NANOS_PER_MS = 1_000_000;
    private static final long NANOS_PER_US = 1_000;

    private long[] values = NONE;
    private int size;

    NumberColumn setTo(long[] numbers, int count) {
        values = values.length > count ? values : new long[2 * count + 1];
        System.arraycopy(numbers, 0, values, 0, count);
        size = count;
        return this;
    }

    /** Writes the largest unit of nanoseconds of which all are multiples, and then how many such units each is. */
    void writeAsTimes(Encoder out) {
        long unit = NANOS_PER_MS;
        for (int row = 0; row < size; row++) {
            if (values[row] % NANOS_PER_MS != 0) {
                unit = Math.min(unit, values[row] % NANOS_PER_US == 0 ? NANOS_PER_US : 1);
            }
        }
        writeTo(out.putVarint(unit), unit);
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
        if (width > PackedNumbers.WIDEST_IN_PAIRS) {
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
        values[size++] = base;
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
