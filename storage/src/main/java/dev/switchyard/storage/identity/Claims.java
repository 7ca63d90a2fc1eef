package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;

/** The identities that a leader has accepted and not yet applied, oldest first, in a ring. */
final class Claims {
    private static final int LEAST_CAPACITY = 64;

    interface Visitor {
        void accept(long high, int low);
    }

    private long[] highs = new long[LEAST_CAPACITY];
    private int[] lows = new int[LEAST_CAPACITY];
    private int first;
    private int size;
    private int mostOfLate;

    long memoryBytes() {
        return (long) highs.length * (Long.BYTES + Integer.BYTES);
    }

    int size() {
        return size;
    }

    void append(long high, int low) {
        if (size == highs.length) {
            resize(2 * size);
        }
        highs[slot(size)] = high;
        lows[slot(size++)] = low;
    }

    /** Whether these are the oldest claims, in their order. */
    boolean startWith(Fingerprints identities) {
        long difference = identities.size() > size ? 1 : 0;
        for (int i = 0; i < identities.size() && difference == 0; i++) {
            difference = (highs[slot(i)] ^ identities.high(i)) | (lows[slot(i)] ^ (int) identities.low(i));
        }
        return difference == 0;
    }

    void removeOldest(int count) {
        mostOfLate = Math.max(mostOfLate, size);
        first = slot(count);
        size -= count;
    }

    void forEach(Visitor visitor) {
        for (int i = 0; i < size; i++) {
            visitor.accept(highs[slot(i)], lows[slot(i)]);
        }
    }

    /** Gives back the room that it has not needed since the last call. */
    void shrink() {
        int needed = Math.max(LEAST_CAPACITY / 2, Math.max(size, mostOfLate));
        if (highs.length > 4 * needed) {
            resize(2 * Integer.highestOneBit(needed));
        }
        mostOfLate = 0;
    }

    private void resize(int capacity) {
        long[] newHighs = new long[capacity];
        int[] newLows = new int[capacity];
        for (int i = 0; i < size; i++) {
            newHighs[i] = highs[slot(i)];
            newLows[i] = lows[slot(i)];
        }
        highs = newHighs;
        lows = newLows;
        first = 0;
    }

    private int slot(int place) {
        return (first + place) & (highs.length - 1);
    }
}
