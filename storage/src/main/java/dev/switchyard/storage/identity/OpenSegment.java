package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.SegmentFormat.ENTRY_BYTES;
import static dev.switchyard.storage.identity.SegmentFormat.MIN_BLOCKS;

import dev.switchyard.core.partition.Fingerprints;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The newest identities in full. Each goes straight into its block of the file to be, so nothing is sorted or hashed. */
final class OpenSegment {
    /** The first block fills when the average is near this. */
    static final int USUAL_BLOCK_ENTRIES = 200;

    private static final int MAX_BLOCK_ENTRIES = 256;
    /** Bounds the pause in which a segment is sealed. */
    private static final int MAX_BLOCKS = 8192;

    private static final int LEAST_ROOM = 4;

    private int[] filled = new int[0];
    private byte[] bytes = new byte[0];
    /** How many entries each block has room for. */
    private int room;

    private int count;
    private int lastCount;
    private EventTimes times = EventTimes.NONE;

    int count() {
        return count;
    }

    long memoryBytes() {
        return bytes.length + (long) filled.length * Integer.BYTES;
    }

    /** Says, while it is empty, about how many identities should fill it. */
    void expect(long entries) {
        long fitting = Long.highestOneBit(entries / USUAL_BLOCK_ENTRIES);
        int blocks = (int) Math.max(MIN_BLOCKS, Math.min(MAX_BLOCKS, fitting));
        if (blocks != filled.length) {
            filled = new int[blocks];
            room = Math.max(LEAST_ROOM, room);
            bytes = new byte[blocks * room * ENTRY_BYTES];
        }
    }

    /** Returns how many it took, which is fewer once it is full. */
    int add(Fingerprints identities, int from, int length, EventTimes theirs) {
        int taken = fill(identities, from, from + length) - from;
        while (taken < length && room < MAX_BLOCK_ENTRIES) {
            widen();
            taken = fill(identities, from + taken, from + length) - from;
        }
        count += taken;
        times = taken == 0 ? times : times.and(theirs);
        return taken;
    }

    /** Takes them all, however large its blocks get. */
    void addAll(Fingerprints identities, EventTimes theirs) {
        for (int from = 0; (from += add(identities, from, identities.size() - from, theirs)) < identities.size(); ) {
            widen();
        }
    }

    private int fill(Fingerprints identities, int from, int until) {
        int shift = -Integer.numberOfTrailingZeros(filled.length);
        for (int i = from; i < until; i++) {
            long high = identities.high(i);
            int block = (int) (high >>> shift);
            int slot = filled[block];
            if (slot == room) {
                return i;
            }
            filled[block] = slot + 1;
            SegmentFormat.put(bytes, (block * room + slot) * ENTRY_BYTES, high, (int) identities.low(i));
        }
        return until;
    }

    private void widen() {
        byte[] wider = new byte[2 * bytes.length];
        for (int block = 0; block < filled.length; block++) {
            int at = block * room * ENTRY_BYTES;
            System.arraycopy(bytes, at, wider, 2 * at, filled[block] * ENTRY_BYTES);
        }
        bytes = wider;
        room *= 2;
    }

    boolean contains(long high, int low) {
        int block = SegmentFormat.block(high, filled.length);
        return count > 0 && SegmentFormat.CURRENT.contains(bytes, block * room * ENTRY_BYTES, filled[block], high, low);
    }

    /** The list is reused. */
    void forEachBlock(Consumer<Fingerprints> taker) {
        Fingerprints batch = new Fingerprints();
        for (int block = 0; block < filled.length; block++) {
            batch.clear();
            SegmentFormat.CURRENT.decode(bytes, block * room * ENTRY_BYTES, filled[block], block, filled.length, batch);
            taker.accept(batch);
        }
    }

    /** Moves the entries into a segment that is not yet on disk. Blocks that are far from full are joined. */
    Segment seal(Path folder, Segment.Key key, Segment.@Nullable End end) {
        SegmentFormat format = SegmentFormat.CURRENT;
        int fitting = Integer.highestOneBit(2 * count / USUAL_BLOCK_ENTRIES);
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

    /** Keeps its arrays unless they were mostly unused twice in a row: a generation ends with a small part. */
    void clear() {
        if (4L * Math.max(count, lastCount) < (long) filled.length * room) {
            filled = new int[0];
            bytes = new byte[0];
            room = 0;
        }
        Arrays.fill(filled, 0);
        lastCount = count;
        count = 0;
        times = EventTimes.NONE;
    }
}
