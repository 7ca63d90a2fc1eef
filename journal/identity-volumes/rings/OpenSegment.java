package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The newest identities in full, and after them those that the leader has claimed. They are hashed only once somebody
 * looks one up, which a follower never does.
 */
final class OpenSegment {
    private static final int MIN_CAPACITY = 64;
    private static final int MAX_PER_CHAIN = 3;
    private static final int BATCH = 256;
    private static final long FILTER = -1L << Integer.SIZE;

    /** Bounds the pause in which a segment is sorted and indexed. */
    static final int MAX_ENTRIES = 1 << 18;

    private long[] highs = new long[MIN_CAPACITY];
    private int[] lows = new int[MIN_CAPACITY];
    private int count;
    /** Where the claims end. */
    private int end;
    /** A 32-bit filter of each chain's hashes, over its first position plus 1. */
    private long[] heads = new long[MIN_CAPACITY];
    /** For each entry, the next position in its chain plus 1. */
    private int[] next = new int[0];

    private int hashed;
    private int lastEnd;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private long touched;

    /** Without the claims. */
    int count() {
        return count;
    }

    long memoryBytes() {
        return (long) highs.length * SegmentFormat.ENTRY_BYTES
                + (long) heads.length * Long.BYTES
                + (long) next.length * Integer.BYTES;
    }

    /** A leader adds what it has claimed, in that order, so all is in place already. */
    void add(Fingerprints identities, int from, int length) {
        if (!areNextClaims(identities, from, length)) {
            dropClaims();
            reserve(length);
            for (int i = 0; i < length; i++) {
                highs[count + i] = identities.high(from + i);
                lows[count + i] = (int) identities.low(from + i);
            }
            end += length;
        }
        count += length;
    }

    private boolean areNextClaims(Fingerprints identities, int from, int length) {
        if (length > end - count) {
            return false;
        }
        long difference = 0;
        for (int i = 0; i < length; i++) {
            difference |= highs[count + i] ^ identities.high(from + i);
            difference |= lows[count + i] ^ (int) identities.low(from + i);
        }
        return difference == 0;
    }

    void dropClaims() {
        if (end > count) {
            end = count;
            unhash();
        }
    }

    private void reserve(int more) {
        if (end + more > highs.length) {
            highs = Arrays.copyOf(highs, end + more + end / 8);
            lows = Arrays.copyOf(lows, highs.length);
        }
    }

    /** In order: marks those that it holds as found, and claims each wanted one that is still not found. */
    void findOrClaim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        reserve(identities.size());
        hashAll(end + identities.size());
        for (int from = 0; from < identities.size(); from += BATCH) {
            int until = Math.min(identities.size(), from + BATCH);
            long sum = 0;
            for (int i = from; i < until; i++) {
                sum += heads[chain(identities.high(i))];
            }
            touched = sum;
            findOrClaim(identities, from, until, wanted, found);
        }
        hashed = end;
    }

    private void findOrClaim(Fingerprints identities, int from, int until, boolean[] wanted, boolean[] found) {
        for (int i = from; i < until; i++) {
            long high = identities.high(i);
            int low = (int) identities.low(i);
            if (found[i] || contains(high, low)) {
                found[i] = true;
            } else if (wanted[i]) {
                highs[end] = high;
                lows[end] = low;
                link(end++);
            }
        }
    }

    private boolean contains(long high, int low) {
        long head = heads[chain(high)];
        if ((filterBits(high) & ~head) != 0) {
            return false;
        }
        for (int link = (int) head; link != 0; link = next[link - 1]) {
            if (highs[link - 1] == high && lows[link - 1] == low) {
                return true;
            }
        }
        return false;
    }

    private void hashAll(int capacity) {
        if (next.length < capacity) {
            next = Arrays.copyOf(next, highs.length);
        }
        if (heads.length * MAX_PER_CHAIN < capacity) {
            heads = new long[2 * Integer.highestOneBit(capacity / MAX_PER_CHAIN)];
            hashed = 0;
        }
        for (int position = hashed; position < end; position++) {
            link(position);
        }
    }

    private void link(int position) {
        long high = highs[position];
        long head = heads[chain(high)];
        next[position] = (int) head;
        heads[chain(high)] = (head & FILTER) | filterBits(high) | (position + 1);
    }

    private int chain(long high) {
        return (int) (high >>> Integer.SIZE) & (heads.length - 1);
    }

    /** Up to four of the top 32. A shift takes only the low 5 bits of its distance. */
    private static long filterBits(long high) {
        int bits = (int) high;
        return (long) ((1 << bits) | (1 << (bits >>> 5)) | (1 << (bits >>> 10)) | (1 << (bits >>> 15))) << Integer.SIZE;
    }

    /** Moves the entries, but not the claims, into a segment that is not yet on disk. */
    Segment seal(Path folder, Segment.Header header) {
        Segment segment = SegmentFormat.encode(folder, header, highs, lows);
        clear();
        return segment;
    }

    /** Keeps the claims, and its arrays unless they were mostly unused twice in a row: a generation ends with a small part. */
    void clear() {
        int claims = end - count;
        System.arraycopy(highs, count, highs, 0, claims);
        System.arraycopy(lows, count, lows, 0, claims);
        int used = Math.max(end, lastEnd);
        lastEnd = end;
        if (highs.length > 2 * used + MIN_CAPACITY) {
            highs = Arrays.copyOf(highs, used + MIN_CAPACITY);
            lows = Arrays.copyOf(lows, highs.length);
        }
        if (heads.length > (hashed == 0 ? 0 : used) + MIN_CAPACITY) {
            heads = new long[MIN_CAPACITY];
            next = new int[0];
        }
        unhash();
        count = 0;
        end = claims;
    }

    private void unhash() {
        Arrays.fill(heads, 0);
        hashed = 0;
    }
}
