package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.SegmentFormat.ENTRY_BYTES;
import static dev.switchyard.storage.identity.SegmentFormat.UPPER_AT;
import static org.agrona.UnsafeAccess.ARRAY_BYTE_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;

/**
 * Makes a segment's file and its table from its chunks, in one counting sort. It takes the same part of every chunk at a
 * time, which fits in the cache.
 */
final class SegmentSort {
    /** A block of the file is so many buckets of the table, as a power of two. */
    private static final int BLOCK_BUCKET_BITS = 4;

    private static final int LEAST_WRITE_BYTES = 128 << 10;
    private final Segment segment;
    private final List<Chunk> chunks;
    private final TagTable table;
    /** For each bucket of a part: its count, and then the place in the table of its next entry. */
    private final int[] next;

    private final int[] directory;
    private byte[] out = new byte[0];
    private int outLength;

    /** The caller must close the table. */
    SegmentSort(Segment segment, List<Chunk> chunks) {
        this.segment = segment;
        this.chunks = chunks;
        int blocks = segment.header().blocks();
        next = new int[(blocks / Chunk.PARTS) << BLOCK_BUCKET_BITS];
        directory = new int[blocks + 1];
        table = new TagTable(segment.count(), blocks << BLOCK_BUCKET_BITS);
    }

    static int blocksFor(int entries) {
        return Chunk.PARTS * (1 + entries / ((Chunk.PARTS * TagTable.BUCKET_ENTRIES) << BLOCK_BUCKET_BITS));
    }

    TagTable table() {
        return table;
    }

    void writeTo(FileChannel file) throws IOException {
        long position = SegmentFormat.CURRENT.position(segment.header(), 0, 0);
        for (int part = 0; part < Chunk.PARTS; part++) {
            sort(part);
            if (outLength >= LEAST_WRITE_BYTES || part == Chunk.PARTS - 1) {
                OpenFiles.write(file, position, out, outLength);
                position += outLength;
                outLength = 0;
            }
        }
        byte[] preamble = SegmentFormat.preamble(segment.header(), directory);
        OpenFiles.write(file, 0, preamble, preamble.length);
        segment.written(directory);
    }

    /** Appends the part's blocks to the output. */
    private void sort(int part) {
        int blocks = next.length >> BLOCK_BUCKET_BITS;
        int first = directory[part * blocks];
        Arrays.fill(next, 0);
        for (Chunk chunk : chunks) {
            OffHeap.prefetch(chunk.address(part), (long) chunk.count(part) * ENTRY_BYTES);
        }
        for (Chunk chunk : chunks) {
            count(chunk.address(part), chunk.count(part), next);
        }
        int end = table.layOut(part * next.length, next, next.length, first);
        int length = (end - first) * ENTRY_BYTES + blocks * Checksums.BYTES;
        out = out.length < outLength + length ? Arrays.copyOf(out, 2 * (outLength + length)) : out;
        long origin = (long) ARRAY_BYTE_BASE_OFFSET + outLength - (long) first * ENTRY_BYTES;
        for (Chunk chunk : chunks) {
            scatter(chunk.address(part), chunk.count(part), origin);
        }
        for (int i = 0, block = part * blocks; i < blocks; i++, block++) {
            directory[block + 1] = next[((i + 1) << BLOCK_BUCKET_BITS) - 1];
            int from = outLength;
            outLength += (directory[block + 1] - directory[block]) * ENTRY_BYTES + Checksums.BYTES;
            Checksums.seal(out, from, outLength, block);
        }
    }

    /** Within its part. It agrees with {@link SegmentFormat#block}. */
    private static int bucket(long upper, int buckets) {
        return (int) (((upper >>> 40) * buckets) >>> 24);
    }

    private static void count(long address, int entries, int[] counts) {
        for (int i = 0; i < entries; i++) {
            counts[bucket(UNSAFE.getLong(address + (long) i * ENTRY_BYTES + UPPER_AT), counts.length)]++;
        }
    }

    /** @param origin where in the output the table's first entry would be, with no checksums after it */
    private void scatter(long address, int entries, long origin) {
        int[] places = next;
        byte[] into = out;
        long tags = table.tagAddress(0);
        for (int i = 0; i < entries; i++) {
            long from = address + (long) i * ENTRY_BYTES;
            int low = UNSAFE.getInt(from);
            long upper = UNSAFE.getLong(from + UPPER_AT);
            int bucket = bucket(upper, places.length);
            long place = places[bucket]++;
            long at = origin + place * ENTRY_BYTES + (long) (bucket >> BLOCK_BUCKET_BITS) * Checksums.BYTES;
            UNSAFE.putInt(into, at, low);
            UNSAFE.putLong(into, at + UPPER_AT, upper);
            UNSAFE.putChar(tags + place * Character.BYTES, TagTable.tag(upper >>> Byte.SIZE));
        }
    }
}
