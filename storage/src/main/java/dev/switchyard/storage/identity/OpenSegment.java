package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.SegmentFormat.ENTRY_BYTES;
import static dev.switchyard.storage.identity.SegmentFormat.MIN_BLOCKS;

import dev.switchyard.core.partition.Fingerprints;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest identities in full. Each goes straight into its block of the file to be, so nothing is sorted or hashed. A
 * leader's claims follow the added ones in each block, so they are in place already when they are added.
 */
final class OpenSegment {
    private static final int FULL_BLOCK_ENTRIES = 192;
    /** Bounds the pause in which a segment is sealed. */
    private static final int MAX_BLOCKS = 8192;

    private static final int LEAST_ROOM = 4;
    private static final int LARGEST_WIDENING = 64;

    private final Claims claims = new Claims();
    private int[] filled = new int[MIN_BLOCKS];
    private byte[] bytes = new byte[0];
    /** How many entries each block has room for. */
    private int room;

    private int count;
    private int lastCount;
    private EventTimes times = EventTimes.NONE;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private int touched;

    /** Without the claims. */
    int count() {
        return count;
    }

    int claimed() {
        return claims.size();
    }

    /** How many more it should take. */
    int space() {
        return filled.length * FULL_BLOCK_ENTRIES - count;
    }

    long memoryBytes() {
        return bytes.length + (long) filled.length * Integer.BYTES + claims.memoryBytes();
    }

    /** Says, while nothing is added, about how many identities should fill it. */
    void expect(long entries) {
        long fitting = Long.highestOneBit(entries / FULL_BLOCK_ENTRIES);
        int blocks = (int) Math.max(MIN_BLOCKS, Math.min(MAX_BLOCKS, fitting));
        if (blocks != filled.length) {
            layOut(blocks, room);
        }
    }

    private void layOut(int blocks, int entriesEach) {
        filled = new int[blocks];
        room = entriesEach;
        bytes = new byte[blocks * room * ENTRY_BYTES];
        claims.forEach(this::put);
    }

    void claim(long high, int low) {
        claims.append(high, low);
        put(high, low);
    }

    /** Whether these are the oldest claims, in their order. */
    boolean isClaimed(Fingerprints identities) {
        return claims.startWith(identities);
    }

    void dropClaims() {
        takeOutClaims();
        claims.removeOldest(claims.size());
    }

    private void takeOutClaims() {
        claims.forEach((high, low) -> filled[SegmentFormat.block(high, filled.length)]--);
    }

    void shrinkClaims() {
        claims.shrink();
    }

    /** They must be its oldest claims, unless it has none. */
    void add(Fingerprints identities, int from, int length, EventTimes theirs) {
        if (claims.size() > 0) {
            claims.removeOldest(length);
        } else {
            for (int i = from; i < from + length; i++) {
                put(identities.high(i), (int) identities.low(i));
            }
        }
        count += length;
        times = length == 0 ? times : times.and(theirs);
    }

    /** It must have no claims. */
    void add(Decoded identities, EventTimes theirs) {
        for (int i = 0; i < identities.size; i++) {
            put(identities.highs[i], identities.lows[i]);
        }
        count += identities.size;
        times = times.and(theirs);
    }

    private void put(long high, int low) {
        int block = SegmentFormat.block(high, filled.length);
        int slot = filled[block];
        if (slot == room) {
            widen();
        }
        filled[block] = slot + 1;
        SegmentFormat.put(bytes, (block * room + slot) * ENTRY_BYTES, high, low);
    }

    private void widen() {
        int wider = room + Math.max(LEAST_ROOM, Math.min(LARGEST_WIDENING, room));
        byte[] moved = new byte[filled.length * wider * ENTRY_BYTES];
        for (int block = 0; block < filled.length; block++) {
            int length = filled[block] * ENTRY_BYTES;
            System.arraycopy(bytes, block * room * ENTRY_BYTES, moved, block * wider * ENTRY_BYTES, length);
        }
        bytes = moved;
        room = wider;
    }

    /** Loads the blocks of some identities, which the processor overlaps, before each is searched. */
    void prefetch(Fingerprints identities, int[] places, int from, int until) {
        int sum = 0;
        for (int k = from; k < until; k++) {
            int block = SegmentFormat.block(identities.high(places[k]), filled.length);
            int start = block * room * ENTRY_BYTES;
            for (int at = start, end = start + filled[block] * ENTRY_BYTES; at < end; at += OffHeap.LINE_BYTES) {
                sum += bytes[at];
            }
        }
        touched = sum;
    }

    /** Added or claimed. */
    boolean contains(long high, int low) {
        int block = SegmentFormat.block(high, filled.length);
        return SegmentFormat.CURRENT.contains(bytes, block * room * ENTRY_BYTES, filled[block], high, low);
    }

    /** With the claims. The list is reused. */
    void forEachBlock(Consumer<Decoded> taker) {
        Decoded batch = new Decoded();
        for (int block = 0; block < filled.length; block++) {
            batch.size = 0;
            SegmentFormat.CURRENT.decode(bytes, block * room * ENTRY_BYTES, filled[block], block, filled.length, batch);
            taker.accept(batch);
        }
    }

    /** Moves the entries, but not the claims, into a segment that is not yet on disk. Blocks far from full are joined. */
    Segment seal(Path folder, Segment.Key key, Segment.@Nullable End end) {
        takeOutClaims();
        SegmentFormat format = SegmentFormat.CURRENT;
        int fitting = Integer.highestOneBit(2 * count / FULL_BLOCK_ENTRIES);
        int blocks = Math.max(MIN_BLOCKS, Math.min(filled.length, fitting));
        int joined = filled.length / blocks;
        Segment.Header header = new Segment.Header(format, key, count, blocks, times, end);
        byte[] image = new byte[format.position(header, blocks, count)];
        int[] entriesBefore = new int[blocks + 1];
        int entries = 0;
        for (int block = 0; block < blocks; block++) {
            for (int part = block * joined; part < (block + 1) * joined; part++) {
                int at = format.position(header, block, entries);
                System.arraycopy(bytes, part * room * ENTRY_BYTES, image, at, filled[part] * ENTRY_BYTES);
                entries += filled[part];
            }
            entriesBefore[block + 1] = entries;
            int start = format.position(header, block, entriesBefore[block]);
            Checksums.seal(image, start, format.position(header, block + 1, entries), block);
        }
        clear();
        return SegmentFormat.finish(folder, header, entriesBefore, image);
    }

    /** Keeps the claims, and its arrays unless they were mostly unused twice in a row: a generation ends with a small part. */
    void clear() {
        if (8L * Math.max(count + claims.size(), lastCount) < (long) filled.length * room) {
            layOut(MIN_BLOCKS, 0);
        } else {
            Arrays.fill(filled, 0);
            claims.forEach(this::put);
        }
        lastCount = count;
        count = 0;
        times = EventTimes.NONE;
    }
}
