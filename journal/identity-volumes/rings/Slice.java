package dev.switchyard.storage.identity;

import java.util.Arrays;

/** The part of one segment that belongs to one shard of the index. It is filled again for each. */
final class Slice {
    private long[] highs = new long[0];
    private byte[] buffer = new byte[0];
    private int size;

    void read(Segment segment, int shard) {
        size = 0;
        long first = (long) shard << -Shard.BITS;
        buffer = segment.forEachBlock(
                first,
                first | (-1L >>> Shard.BITS),
                buffer,
                (bytes, from, entries) -> add(bytes, from, entries, shard));
    }

    /** A small segment's block spans several shards. */
    private void add(byte[] bytes, int from, int entries, int shard) {
        if (size + entries > highs.length) {
            highs = Arrays.copyOf(highs, size + size / 4 + entries);
        }
        int count = size;
        for (int i = 0; i < entries; i++) {
            long high = SegmentFormat.high(bytes, from + i * SegmentFormat.ENTRY_BYTES);
            highs[count] = high;
            count += Shard.of(high) == shard ? 1 : 0;
        }
        size = count;
    }

    int size() {
        return size;
    }

    /** The first 64 bits of a fingerprint. */
    long high(int i) {
        return highs[i];
    }
}
