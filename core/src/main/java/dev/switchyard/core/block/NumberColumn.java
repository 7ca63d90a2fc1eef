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

    /** Each number must be a multiple of a thousand. */
    void divideByThousand() {
        first /= 1000;
        for (int row = 0; varied && row < size; row++) {
            values[row] /= 1000;
        }
    }

    /** Empties the column. */
    void writeTo(Encoder out) {
        long least = first;
        long most = first;
        for (int row = 0; varied && row < size; row++) {
            least = Math.min(least, values[row]);
            most = Math.max(most, values[row]);
        }
        int width = PackedNumbers.widthFor(most - least);
        out.putSigned(least).putByte(width);
        if (width > 0) {
            pack(out, least, width);
        }
        size = 0;
        varied = false;
    }

    private void pack(Encoder out, long least, int width) {
        int end = out.size() + PackedNumbers.bytes(size, width);
        long word = 0;
        int bits = 0;
        for (int row = 0; row < size; row++) {
            long value = values[row] - least;
            word |= value << bits;
            bits += width;
            if (bits >= Long.SIZE) {
                out.putFixed(word);
                bits -= Long.SIZE;
                word = bits == 0 ? 0 : value >>> (width - bits);
            }
        }
        out.putFixed(word).truncate(end);
    }
}
