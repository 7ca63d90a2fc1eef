package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Gathers numbers, and writes them as {@link PackedNumbers}. While they are all equal it stores none. */
final class NumberColumn {
    private static final long[] NONE = {};

    private long[] values = NONE;
    private int size;
    private long first;
    private boolean varied;

    void add(long value) {
        if (varied) {
            if (size == values.length) {
                values = Arrays.copyOf(values, 2 * size);
            }
            values[size] = value;
        } else if (size == 0) {
            first = value;
        } else if (value != first) {
            vary(value);
        }
        size++;
    }

    void addAll(int[] from, int[] chosen, int count) {
        int done = 0;
        while (done < count && !varied) {
            add(from[chosen[done++]]);
        }
        if (done < count && size + count > values.length) {
            values = Arrays.copyOf(values, 2 * (size + count));
        }
        long[] into = values;
        int shift = size - done;
        for (int i = done; i < count; i++) {
            into[shift + i] = from[chosen[i]];
        }
        size = shift + count;
    }

    private void vary(long value) {
        varied = true;
        values = size < values.length ? values : new long[2 * size + 8];
        Arrays.fill(values, 0, size, first);
        values[size] = value;
    }

    int size() {
        return size;
    }

    long get(int row) {
        return varied ? values[row] : first;
    }

    /** Empties the column. */
    void writeTo(Encoder out) {
        writeTo(out, 1);
    }

    /** Writes each number divided by a unit, of which it must be a multiple. */
    void writeTo(Encoder out, long unit) {
        long least = first;
        long most = first;
        long[] all = values;
        for (int row = 0, rows = varied ? size : 0; row < rows; row++) {
            least = Math.min(least, all[row]);
            most = Math.max(most, all[row]);
        }
        int width = PackedNumbers.widthFor(most / unit - least / unit);
        out.putSigned(least / unit).putByte(width);
        if (width > 0) {
            pack(out, least, unit, width);
        }
        size = 0;
        varied = false;
    }

    private void pack(Encoder out, long least, long unit, int width) {
        // A division that leaves no remainder is a shift and a multiplication.
        int twos = Long.numberOfTrailingZeros(unit);
        long inverse = inverseOf(unit >>> twos);
        int start = out.size();
        byte[] into = out.extend(PackedNumbers.bytes(size, width));
        long[] all = values;
        long word = 0;
        for (int row = 0, bit = 0; row < size; row++, bit += width) {
            word |= (((all[row] - least) >>> twos) * inverse) << (bit & 7);
            Encoder.putFixedAt(into, start + (bit >>> 3), word);
            int half = (((bit & 7) + width) & ~7) / 2;
            word = word >>> half >>> half;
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
