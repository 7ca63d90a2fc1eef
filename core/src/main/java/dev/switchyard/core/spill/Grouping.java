package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;

/** Turns rows in any order into a run on the heap. It only moves them: adding them up is cheaper later, a bucket at a time. */
public final class Grouping {
    /** A page's checksum and its share of the counts and the index. */
    private static final int PAGE_OVERHEAD_BYTES = 8;

    private final long[] counts = new long[Partitioner.BUCKETS];
    private final int[] bucketEnds = new int[Partitioner.BUCKETS + 1];
    /** For each row, its bucket above its length. */
    private long[] rows = new long[64];

    private int size;

    private Grouping() {}

    public static Run byBucket(Bytes block) {
        Grouping grouping = new Grouping();
        grouping.measure(block);
        return grouping.write(grouping.scatter(block));
    }

    private void measure(Bytes block) {
        int start = block.offset();
        for (RowReader row = new RowReader(block); row.next(); start = row.end()) {
            int bucket = row.bucket();
            rows = size < rows.length ? rows : Arrays.copyOf(rows, 4 * size);
            rows[size++] = (long) bucket << 32 | (row.end() - start);
            bucketEnds[bucket + 1] += row.end() - start;
            counts[bucket] += row.count();
        }
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            bucketEnds[bucket + 1] += bucketEnds[bucket];
        }
    }

    /** Moves each bucket's entry from its start to its end. */
    private byte[] scatter(Bytes block) {
        byte[] grouped = new byte[block.length()];
        int from = block.offset();
        for (int i = 0; i < size; i++) {
            int bucket = (int) (rows[i] >>> 32);
            int length = (int) rows[i];
            System.arraycopy(block.array(), from, grouped, bucketEnds[bucket], length);
            bucketEnds[bucket] += length;
            from += length;
        }
        return grouped;
    }

    private Run write(byte[] grouped) {
        RunWriter out = RunWriter.toHeap(grouped.length + PAGE_OVERHEAD_BYTES * Partitioner.BUCKETS);
        for (int bucket = 0, start = 0; bucket < Partitioner.BUCKETS; start = bucketEnds[bucket++]) {
            Bytes own = new Bytes(grouped, start, bucketEnds[bucket] - start);
            if (own.length() > Page.BYTES) {
                RowTable sums = new RowTable();
                sums.addAll(own);
                Page.of(bucket, sums.encode()).forEach(out::add);
            } else if (!own.isEmpty()) {
                out.add(new Page(bucket, own, false));
            }
        }
        return out.finish(counts);
    }
}
