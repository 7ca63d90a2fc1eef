package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.OffHeap.LINE_BYTES;
import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A leader's Bloom filter of every identity in memory. It clears nearly all new events with one cache line, where the
 * volumes would take a line each. It can neither grow nor forget, so it is built again from the files when it is worn.
 */
final class Screen implements AutoCloseable {
    /** It then lets under 1% of new events through. */
    private static final int BITS_EACH_WHEN_NEW = 12;
    /** And 4% by now. */
    private static final int BITS_EACH_WHEN_WORN = 7;

    private static final long LEAST_LINES = 512;
    /** A build takes one range of fingerprints at a time from every segment, so that it writes within the cache. */
    private static final long SLICE_BYTES = 512 << 10;

    private static final int MOST_SLICES = 1024;
    private static final int BATCH = 256;

    private final long lines;
    private final OffHeap memory;
    private long entries;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private int touched;

    Screen(long expected) {
        lines = bytesFor(expected) / LINE_BYTES;
        memory = OffHeap.zeroed(lines * LINE_BYTES);
    }

    static long bytesFor(long entries) {
        return Math.max(LEAST_LINES, entries * BITS_EACH_WHEN_NEW / Byte.SIZE / LINE_BYTES) * LINE_BYTES;
    }

    /** Reads, checks and adds the segments, on any thread. It is closed if that fails, and incomplete if it is cancelled. */
    Screen with(List<Segment> segments, BooleanSupplier cancelled) {
        int slices = (int) Math.min(MOST_SLICES, Long.highestOneBit(1 + memoryBytes() / SLICE_BYTES));
        SegmentReader reader = new SegmentReader();
        try {
            for (int slice = 0; slice < slices && !cancelled.getAsBoolean(); slice++) {
                for (Segment segment : segments) {
                    // A segment with few blocks is read in fewer, wider slices.
                    int each = Math.max(1, slices / segment.header().blocks());
                    if (slice % each == 0) {
                        reader.read(segment, slice / each, slices / each, this::addAll);
                    }
                }
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        return this;
    }

    long memoryBytes() {
        return memory.bytes();
    }

    /** Whether it lets too many through, or is far larger than that many identities need. */
    boolean isWorn(long entriesInMemory) {
        return entries * BITS_EACH_WHEN_WORN > memory.bytes() * Byte.SIZE
                || memory.bytes() > 2 * bytesFor(entriesInMemory);
    }

    void addAll(Decoded identities) {
        long[] highs = identities.highs;
        int[] lows = identities.lows;
        for (int i = 0, count = identities.size; i < count; i++) {
            long line = line(highs[i]);
            long first = firstWord(line, highs[i]);
            long second = secondWord(line, highs[i]);
            long firstBits = UNSAFE.getLong(first) | threeBits(lows[i]);
            long secondBits = UNSAFE.getLong(second) | threeBits((int) highs[i]);
            UNSAFE.putLong(first, firstBits);
            UNSAFE.putLong(second, secondBits);
        }
        entries += identities.size;
    }

    /**
     * Lists the places of the identities that may have been added, and returns how many they are.
     *
     * @param adds whether it adds each in turn, which costs nothing while its line is at hand
     */
    int suspects(Fingerprints identities, int[] places, boolean adds) {
        long mask = adds ? -1 : 0;
        int count = 0;
        for (int from = 0; from < identities.size(); from += BATCH) {
            int until = Math.min(identities.size(), from + BATCH);
            int sum = 0;
            for (int i = from; i < until; i++) {
                sum += UNSAFE.getByte(line(identities.high(i)));
            }
            touched = sum;
            for (int i = from; i < until; i++) {
                places[count] = i;
                count += 1 - lacked(identities.high(i), (int) identities.low(i), mask);
            }
        }
        entries += adds ? identities.size() - count : 0;
        return count;
    }

    /** 1 if it lacked any of the identity's bits, and otherwise 0. It sets those that the mask allows. */
    private int lacked(long high, int low, long mask) {
        long line = line(high);
        long first = firstWord(line, high);
        long second = secondWord(line, high);
        long firstBits = UNSAFE.getLong(first);
        long secondBits = UNSAFE.getLong(second);
        long firstLacking = threeBits(low) & ~firstBits;
        long secondLacking = threeBits((int) high) & ~secondBits;
        UNSAFE.putLong(first, firstBits | (firstLacking & mask));
        UNSAFE.putLong(second, secondBits | (secondLacking & mask));
        long lacking = firstLacking | secondLacking;
        return (int) ((lacking | -lacking) >>> -1);
    }

    private long line(long high) {
        return memory.start() + (((high >>> Integer.SIZE) * lines) >>> Integer.SIZE) * LINE_BYTES;
    }

    private static long firstWord(long line, long high) {
        return line + (high >>> 18 & 3) * Long.BYTES;
    }

    private static long secondWord(long line, long high) {
        return line + LINE_BYTES / 2 + (high >>> 20 & 3) * Long.BYTES;
    }

    /** A shift takes only the low 6 bits of its distance. */
    private static long threeBits(int bits) {
        return 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12);
    }

    @Override
    public void close() {
        memory.free();
    }
}
