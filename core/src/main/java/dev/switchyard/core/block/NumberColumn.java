package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Gathers numbers, and writes them as {@link PackedNumbers}. While they are all equal it stores none. */
final class NumberColumn {
    private static final long[] NONE = {};

    /** Two such numbers and the bits left over from the last byte fit in a word. */
    private static final int WIDEST_IN_PAIRS = 28;

    private long[] values = NONE;
    private int size;
    private long least = Long.MAX_VALUE;
    private long most = Long.MIN_VALUE;

    void add(long value) {
        if (widen(value, value, 1)) {
            values[size] = value;
        }
        size++;
    }

    void addAll(long[] more, int count) {
        long low = least;
        long high = most;
        for (int i = 0; i < count; i++) {
            long value = more[i];
            // These branches are seldom taken, so they cost less than a chain of minimums would.
            if (value < low || value > high) {
                low = Math.min(low, value);
                high = Math.max(high, value);
            }
        }
        if (widen(low, high, count)) {
            System.arraycopy(more, 0, values, size, count);
        }
        size += count;
    }

    /** Returns whether the column now varies, and has then made room. */
    private boolean widen(long low, long high, int more) {
        boolean varied = least < most;
        long before = least;
        least = Math.min(least, low);
        most = Math.max(most, high);
        if (least >= most) {
            return false;
        }
        if (values.length <= size + more) {
            values = Arrays.copyOf(values, 2 * (size + more));
        }
        if (!varied) {
            Arrays.fill(values, 0, size, before);
        }
        return true;
    }

    int size() {
        return size;
    }

    long get(int row) {
        return least < most ? values[row] : least;
    }

    /** Empties the column. */
    void writeTo(Encoder out) {
        long base = size == 0 ? 0 : least;
        int width = least < most ? PackedNumbers.widthFor(most - least) : 0;
        out.putSigned(base).putByte(width);
        int start = out.size();
        byte[] into = out.extend(PackedNumbers.bytes(size, width));
        if (width > WIDEST_IN_PAIRS) {
            pack(into, start, size, width, base);
        } else if (width > 0) {
            pack(into, start, pair(width), 2 * width, 0);
        }
        size = 0;
        least = Long.MAX_VALUE;
        most = Long.MIN_VALUE;
    }

    /** Writes each number divided by a unit, of which it must be a multiple. */
    void writeTo(Encoder out, long unit) {
        // A division that leaves no remainder is a shift and a multiplication.
        int twos = Long.numberOfTrailingZeros(unit);
        long inverse = inverseOf(unit >>> twos);
        long[] all = values;
        for (int row = 0, rows = least < most ? size : 0; row < rows; row++) {
            all[row] = (all[row] >> twos) * inverse;
        }
        least /= unit;
        most /= unit;
        writeTo(out);
    }

    /** Joins the numbers' distances from the least two by two, and returns how many pairs there are. */
    private int pair(int width) {
        long[] all = values;
        long base = least;
        all[size] = base;
        int pairs = (size + 1) / 2;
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
