package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

/**
 * A batch of {@link Buckets}' lines, each with a key. Nearly all the cost of the index is its cache misses, so a batch
 * first loads all its lines, which the processor overlaps.
 */
final class Lines {
    static final int MAX = 512;

    private final long[] lines = new long[MAX];
    private final int[] keys = new int[MAX];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    void set(int i, long line, int key) {
        lines[i & (MAX - 1)] = line;
        keys[i & (MAX - 1)] = key;
    }

    long line(int i) {
        return lines[i];
    }

    int key(int i) {
        return keys[i];
    }

    void load(int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += UNSAFE.getInt(lines[i]);
        }
        touched += sum;
    }
}
