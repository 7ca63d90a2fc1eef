package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.SegmentFormat.ENTRY_BYTES;
import static org.agrona.UnsafeAccess.UNSAFE;

/**
 * As many fingerprints as the cache holds, sorted into parts by their top byte, and packed as in a file. This is the
 * first half of a segment's sort. Scattering them over a whole segment instead would cost a cache miss each.
 */
final class Chunk {
    static final int ENTRIES = 1 << 15;
    static final int BYTES = ENTRIES * ENTRY_BYTES;
    static final int PARTS = SegmentFormat.MIN_BLOCKS;

    private final OffHeap memory;
    private final long position;
    /** How many come before each part, and then how many there are. */
    private final int[] before = new int[PARTS + 1];

    /**
     * @param memory of {@link #BYTES}
     * @param position that of the first of them in the {@link Tail}
     */
    Chunk(OffHeap memory, long position, Decoded source, int from, int until) {
        this.memory = memory;
        this.position = position;
        long[] highs = source.highs;
        int[] lows = source.lows;
        int[] next = new int[PARTS];
        for (int i = from; i < until; i++) {
            next[part(highs[i])]++;
        }
        for (int part = 0; part < PARTS; part++) {
            before[part + 1] = before[part] + next[part];
            next[part] = before[part] * ENTRY_BYTES;
        }
        long start = memory.start();
        OffHeap.prefetch(start, (long) (until - from) * ENTRY_BYTES);
        for (int i = from; i < until; i++) {
            long high = highs[i];
            int low = lows[i];
            int at = next[part(high)];
            next[part(high)] = at + ENTRY_BYTES;
            UNSAFE.putInt(start + at, low);
            UNSAFE.putLong(start + at + SegmentFormat.UPPER_AT, SegmentFormat.upper(high, low));
        }
    }

    private static int part(long high) {
        return (int) (high >>> -Byte.SIZE) & (PARTS - 1);
    }

    OffHeap memory() {
        return memory;
    }

    long position() {
        return position;
    }

    int count() {
        return before[PARTS];
    }

    int count(int part) {
        return before[part + 1] - before[part];
    }

    long address(int part) {
        return memory.start() + (long) before[part] * ENTRY_BYTES;
    }

    boolean contains(long high, int low) {
        long upper = SegmentFormat.upper(high, low);
        for (long at = address(part(high)), end = address(part(high) + 1); at < end; at += ENTRY_BYTES) {
            if (UNSAFE.getLong(at + SegmentFormat.UPPER_AT) == upper && UNSAFE.getInt(at) == low) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the list's contents with one part. */
    void decode(int part, Decoded into) {
        into.size = 0;
        into.extend(count(part));
        long start = address(part);
        for (int i = 0; i < into.size; i++) {
            long at = start + (long) i * ENTRY_BYTES;
            into.highs[i] = (long) part << -Byte.SIZE | UNSAFE.getLong(at + SegmentFormat.UPPER_AT) >>> Byte.SIZE;
            into.lows[i] = UNSAFE.getInt(at);
        }
    }
}
