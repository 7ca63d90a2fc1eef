package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.SegmentFormat.ENTRY_BYTES;
import static dev.switchyard.storage.identity.SegmentFormat.MIN_BLOCKS;

import dev.switchyard.core.partition.Fingerprints;
import java.util.function.Consumer;

/**
 * The blocks of a file to be, with room after each. An identity goes straight into its block, so nothing is sorted or
 * hashed. Once it is sealed into a {@link Segment} it never changes, and any thread may read it.
 */
final class Blocks {
    /** How many loads are started together, so that the processor overlaps their cache misses. */
    static final int PREFETCHED = 128;

    private static final int ENTRIES_EACH = 192;
    private static final int DECODED_AT_ONCE = 1024;

    private final int[] filled;
    private final int plannedRoom;
    private byte[] bytes = new byte[0];
    /** How many entries each block has room for. */
    private int room;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private int touched;

    Blocks(long expectedEntries) {
        filled = new int[MIN_BLOCKS * (int) (1 + expectedEntries / (MIN_BLOCKS * ENTRIES_EACH))];
        double mean = (double) expectedEntries / filled.length;
        plannedRoom = (int) (mean + 5 * Math.sqrt(mean)) + 4;
    }

    /** With more entries, a look-up would read too much. */
    int capacity() {
        return filled.length * ENTRIES_EACH;
    }

    long memoryBytes() {
        return bytes.length + (long) filled.length * Integer.BYTES;
    }

    void putAll(Fingerprints identities) {
        for (int from = 0; from < identities.size(); from += PREFETCHED) {
            int until = Math.min(identities.size(), from + PREFETCHED);
            prefetchEnds(identities, from, until);
            for (int i = from; i < until; i++) {
                put(identities.high(i), (int) identities.low(i));
            }
        }
    }

    void putAll(Decoded identities) {
        for (int i = 0; i < identities.size; i++) {
            put(identities.highs[i], identities.lows[i]);
        }
    }

    /** Loads the places where these would be put. Stores alone would wait for their lines one after another. */
    void prefetchEnds(Fingerprints identities, int from, int until) {
        int sum = 0;
        for (int i = from; i < until && room > 0; i++) {
            int block = blockOf(identities.high(i));
            sum += bytes[start(block) + Math.min(filled[block] + 1, room) * ENTRY_BYTES - 1];
        }
        touched = sum;
    }

    void put(long high, int low) {
        int block = blockOf(high);
        int slot = filled[block];
        if (slot == room) {
            widen();
        }
        filled[block] = slot + 1;
        SegmentFormat.put(bytes, start(block) + slot * ENTRY_BYTES, high, low);
    }

    /** Takes the newest entry out of this identity's block. */
    void takeOut(long high) {
        filled[blockOf(high)]--;
    }

    private void widen() {
        int wider = Math.max(plannedRoom, room + room / 2);
        byte[] moved = new byte[filled.length * wider * ENTRY_BYTES];
        for (int block = 0; block < filled.length; block++) {
            copy(block, moved, block * wider * ENTRY_BYTES);
        }
        bytes = moved;
        room = wider;
    }

    /** Loads the block that {@link #contains} will search. */
    void prefetch(long high) {
        int block = blockOf(high);
        int sum = 0;
        for (int at = start(block), end = at + filled[block] * ENTRY_BYTES; at < end; at += OffHeap.LINE_BYTES) {
            sum += bytes[at];
        }
        touched += sum;
    }

    boolean contains(long high, int low) {
        int block = blockOf(high);
        return SegmentFormat.CURRENT.contains(bytes, start(block), filled[block], high, low);
    }

    /** How many entries come before each block, and then how many there are in all. */
    int[] directory() {
        int[] before = new int[filled.length + 1];
        for (int block = 0; block < filled.length; block++) {
            before[block + 1] = before[block] + filled[block];
        }
        return before;
    }

    void copy(int block, byte[] into, int at) {
        System.arraycopy(bytes, start(block), into, at, filled[block] * ENTRY_BYTES);
    }

    void read(Consumer<Decoded> taker) {
        read(0, filled.length, new Decoded(), taker);
    }

    /** Gives the fingerprints of a range of blocks, a batch at a time. */
    void read(int first, int end, Decoded batch, Consumer<Decoded> taker) {
        for (int block = first; block < end; taker.accept(batch)) {
            for (batch.size = 0; block < end && batch.size < DECODED_AT_ONCE; block++) {
                SegmentFormat.CURRENT.decode(bytes, start(block), filled[block], block, filled.length, batch);
            }
        }
    }

    private int blockOf(long high) {
        return SegmentFormat.block(high, filled.length);
    }

    private int start(int block) {
        return block * room * ENTRY_BYTES;
    }
}
