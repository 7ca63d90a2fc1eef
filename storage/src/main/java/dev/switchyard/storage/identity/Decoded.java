package dev.switchyard.storage.identity;

import java.util.Arrays;

/** Fingerprints as plain columns, for the loops that sort them and build tables and screens. */
final class Decoded {
    long[] highs = new long[0];
    int[] lows = new int[0];
    int size;

    /** Makes room for so many more, and returns the place of the first. */
    int extend(int more) {
        int first = size;
        size += more;
        if (size > highs.length) {
            highs = Arrays.copyOf(highs, 2 * size);
            lows = Arrays.copyOf(lows, 2 * size);
        }
        return first;
    }

    void append(Decoded others) {
        int first = extend(others.size);
        System.arraycopy(others.highs, 0, highs, first, others.size);
        System.arraycopy(others.lows, 0, lows, first, others.size);
    }
}
