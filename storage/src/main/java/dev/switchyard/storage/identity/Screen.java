package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.OffHeap.LINE_BYTES;
import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.block.Fingerprints;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A leader's Bloom filter of the identities that are in no index. It clears nearly all new events with one cache miss, where each
 * table would take two. It can neither grow nor forget, so it is built again from the files when it is worn.
 *
 * <pre>
 * line  words of the filter:7x8  heads of {@link Chains}:2x4
 * </pre>
 */
final class Screen implements AutoCloseable {
    /** How many lines are loaded together. */
    static final int BATCH = 128;

    /** It then lets under 1% of new events through. */
    private static final int BITS_EACH_WHEN_NEW = 16;

    private static final long LEAST_LINES = 512;
    private static final long SLICE_BYTES = 128 << 10;
    private static final int HEADS_AT = 7 * Long.BYTES;

    private final long lines;
    private final OffHeap memory;
    private final long start;
    private final long[] addresses = new long[BATCH];
    private long entries;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private int touched;

    Screen(long expected) {
        lines = bytesFor(expected) / LINE_BYTES;
        memory = OffHeap.zeroed(lines * LINE_BYTES);
        start = memory.start();
    }

    static long bytesFor(long entries) {
        return Math.max(LEAST_LINES, entries * BITS_EACH_WHEN_NEW / Byte.SIZE / LINE_BYTES) * LINE_BYTES;
    }

    /** Reads, checks and adds the segments, on any thread. It is closed if that fails, and incomplete if it is cancelled. */
    Screen with(List<Segment> segments, BooleanSupplier cancelled) {
        int slices = SegmentReader.slices(segments, memoryBytes() / SLICE_BYTES);
        long counted = entries + Segment.entries(segments);
        try (SegmentReader reader = new SegmentReader()) {
            for (int slice = 0; slice < slices && !cancelled.getAsBoolean(); slice++) {
                OffHeap.prefetch(start + lines * slice / slices * LINE_BYTES, memoryBytes() / slices);
                for (Segment segment : segments) {
                    reader.read(segment, slice, slice + 1, slices, batch -> addAll(batch, 0, batch.size));
                }
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        entries = counted;
        return this;
    }

    long memoryBytes() {
        return memory.bytes();
    }

    long entries() {
        return entries;
    }

    boolean hasFewerBitsEach(int bits) {
        return entries * bits > memory.bytes() * Byte.SIZE;
    }

    void prefetch(long[] highs, int from, int until) {
        int sum = 0;
        for (int i = from; i < until; i++) {
            sum += UNSAFE.getByte(line(highs[i]));
        }
        touched = sum;
    }

    void addAll(Decoded identities, int from, int until) {
        long[] highs = identities.highs;
        int[] lows = identities.lows;
        long origin = start;
        long count = lines;
        for (int i = from; i < until; i++) {
            long high = highs[i];
            int low = lows[i];
            long line = origin + (((high >>> Integer.SIZE) * count) >>> Integer.SIZE) * LINE_BYTES;
            long first = firstWord(line, high);
            long second = secondWord(line, high);
            long firstBits = UNSAFE.getLong(first) | firstBits(low);
            long secondBits = UNSAFE.getLong(second) | secondBits(high, low);
            UNSAFE.putLong(first, firstBits);
            UNSAFE.putLong(second, secondBits);
        }
        entries += until - from;
    }

    /**
     * Lists the places of the identities in a batch that may have been added, and returns how long the list then is.
     *
     * @param adds whether it adds each in turn, which costs nothing while its line is at hand
     */
    int suspects(Fingerprints identities, int from, int until, boolean adds, int[] places, int listed) {
        load(identities, from, until - from);
        int count = test(identities, from, until - from, adds ? -1 : 0, places, listed);
        entries += adds ? until - from - (count - listed) : 0;
        return count;
    }

    /** The fewer instructions there are between its loads, the more of them the processor overlaps. */
    private void load(Fingerprints identities, int from, int length) {
        long[] wanted = addresses;
        for (int i = 0; i < length; i++) {
            wanted[i] = line(identities.high(from + i));
        }
        int sum = 0;
        for (int i = 0; i < length; i++) {
            sum += UNSAFE.getByte(wanted[i]);
        }
        touched = sum;
    }

    /** It sets the bits that the mask allows. */
    private int test(Fingerprints identities, int from, int length, long mask, int[] places, int listed) {
        long[] loaded = addresses;
        int count = listed;
        for (int i = 0; i < length; i++) {
            long high = identities.high(from + i);
            int low = (int) identities.low(from + i);
            long first = firstWord(loaded[i], high);
            long second = secondWord(loaded[i], high);
            long firstHeld = UNSAFE.getLong(first);
            long secondHeld = UNSAFE.getLong(second);
            long firstLacking = firstBits(low) & ~firstHeld;
            long secondLacking = secondBits(high, low) & ~secondHeld;
            UNSAFE.putLong(first, firstHeld | (firstLacking & mask));
            UNSAFE.putLong(second, secondHeld | (secondLacking & mask));
            if ((firstLacking | secondLacking) == 0) {
                places[count++] = from + i;
            }
        }
        return count;
    }

    long headAddress(long high) {
        return line(high) + HEADS_AT + (high >>> 29 & Integer.BYTES);
    }

    private long line(long high) {
        return start + (((high >>> Integer.SIZE) * lines) >>> Integer.SIZE) * LINE_BYTES;
    }

    /** One of the first four. No bit of a tag is used here, so that tables and screens err independently. */
    private static long firstWord(long line, long high) {
        return line + (high >>> 22 & 3) * Long.BYTES;
    }

    private static long secondWord(long line, long high) {
        return line + (4 + (((high >>> 24 & 127) * 3) >>> 7)) * Long.BYTES;
    }

    /** A shift takes only the low 6 bits of its distance. */
    private static long firstBits(int low) {
        return 1L << low | 1L << (low >>> 6) | 1L << (low >>> 12);
    }

    private static long secondBits(long high, int low) {
        return 1L << (low >>> 18) | 1L << (low >>> 24) | 1L << (high >>> 16);
    }

    @Override
    public void close() {
        memory.free();
    }
}
