package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import org.jspecify.annotations.Nullable;

/**
 * The identities that a leader has accepted and not yet applied, oldest first, in a ring. Each hash chain runs from its
 * newest claim back, and ends where it meets one that has left the ring, so nothing is ever unlinked.
 */
final class Claims {
    private static final int LEAST_CAPACITY = 64;
    /** Most chains are then empty, which keeps the branch on that predictable. */
    private static final int CHAINS_PER_CLAIM = 2;

    private long[] highs = new long[0];
    private int[] lows = new int[0];
    private int[] earlier = new int[0];
    private int[] newest = new int[0];

    // Positions count up for ever and wrap, so only their differences are compared.
    private int first = 1;
    private int end = 1;
    private int mostOfLate;

    long memoryBytes() {
        return (long) highs.length * (Long.BYTES + (2 + CHAINS_PER_CLAIM) * Integer.BYTES);
    }

    int size() {
        return end - first;
    }

    /**
     * In order: marks those that it holds as found, and claims each wanted one that is still not found.
     *
     * @param screen is given the new claims
     * @return whether there are any
     */
    boolean claim(Fingerprints identities, boolean[] wanted, boolean[] found, @Nullable Screen screen) {
        int before = size();
        int most = end - first + identities.size();
        mostOfLate = Math.max(mostOfLate, most);
        if (most > highs.length) {
            resize(most);
        }
        for (int i = 0; i < identities.size(); i++) {
            long high = identities.high(i);
            int low = (int) identities.low(i);
            if (found[i] || contains(high, low)) {
                found[i] = true;
            } else if (wanted[i]) {
                append(high, low);
                if (screen != null) {
                    screen.add(high, low);
                }
            }
        }
        return size() > before;
    }

    void addTo(Screen screen) {
        for (int position = first; position != end; position++) {
            screen.add(highs[slot(position)], lows[slot(position)]);
        }
    }

    private boolean contains(long high, int low) {
        int before = end;
        // A link that is 2^32 claims old can seem to lie in the ring, so each must also lead backwards.
        for (int position = newest[chain(high)];
                Integer.compareUnsigned(position - first, before - first) < 0;
                position = earlier[slot(position)]) {
            if (highs[slot(position)] == high && lows[slot(position)] == low) {
                return true;
            }
            before = position;
        }
        return false;
    }

    private void append(long high, int low) {
        highs[slot(end)] = high;
        lows[slot(end)] = low;
        earlier[slot(end)] = newest[chain(high)];
        newest[chain(high)] = end++;
    }

    /** A leader applies what it has claimed, in that order. Anything else is another leader's, which voids all claims. */
    boolean applied(Fingerprints identities) {
        if (identities.size() > end - first) {
            drop();
            return false;
        }
        long difference = 0;
        for (int i = 0; i < identities.size(); i++) {
            difference |= highs[slot(first + i)] ^ identities.high(i);
            difference |= lows[slot(first + i)] ^ (int) identities.low(i);
        }
        first = difference == 0 ? first + identities.size() : end;
        return difference == 0;
    }

    void drop() {
        first = end;
    }

    /** Gives back the room that it has not needed since the last call. */
    void shrink() {
        if (highs.length > Math.max(LEAST_CAPACITY, 4 * mostOfLate)) {
            resize(Math.max(mostOfLate, end - first));
        }
        mostOfLate = 0;
    }

    private void resize(int claims) {
        long[] oldHighs = highs;
        int[] oldLows = lows;
        int capacity = Math.max(LEAST_CAPACITY, 2 * Integer.highestOneBit(claims));
        highs = new long[capacity];
        lows = new int[capacity];
        earlier = new int[capacity];
        newest = new int[CHAINS_PER_CLAIM * capacity];
        int from = first;
        int count = end - first;
        first = 1;
        end = 1;
        for (int i = 0; i < count; i++) {
            int old = (from + i) & (oldHighs.length - 1);
            append(oldHighs[old], oldLows[old]);
        }
    }

    private int slot(int position) {
        return position & (highs.length - 1);
    }

    private int chain(long high) {
        return (int) high & (newest.length - 1);
    }
}
