package dev.switchyard.server.rollup;

import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.WindowRead;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The sum of one run of sealed windows, in the buckets that have been fetched. Any thread may read it. {@link RollUps} locks its changes. */
final class RollUp {
    /** A reader steps through its tenant's whole bucket. */
    private static final int MOST_BUCKET_BYTES = 256 * 1024;

    private static final int HEAD_BYTES = 400;
    private static final int ARRAY_BYTES = 24;
    private static final byte[] EMPTY = {};

    final WindowRun run;
    /** The buckets that it has, is fetching, or has found too large. */
    final BitSet asked = new BitSet();

    volatile long usedS;
    private final AtomicReferenceArray<byte @Nullable []> byBucket = new AtomicReferenceArray<>(Partitioner.BUCKETS);
    private volatile List<WindowRead> heads = List.of();
    private long bytes;

    RollUp(WindowRun run) {
        this.run = run;
        bytes = (long) Integer.BYTES * Partitioner.BUCKETS + HEAD_BYTES * run.count();
    }

    long bytes() {
        return bytes;
    }

    /** Null unless it has the bucket. */
    @Nullable
    Bytes rows(int bucket) {
        byte[] rows = byBucket.get(bucket);
        return rows == null ? null : Bytes.of(rows);
    }

    /** Once it has any bucket. They are those of its first fetch, so {@code mayLackAdditions} says nothing of another tenant. */
    List<WindowRead> heads() {
        return heads;
    }

    /** Returns how many bytes it has grown by. */
    long put(List<WindowRead> windows, BucketSet buckets, RowTable sum) {
        long before = bytes;
        if (heads.isEmpty()) {
            heads = List.copyOf(windows);
            bytes += ARRAY_BYTES
                    * windows.stream()
                            .mapToLong(window -> Objects.requireNonNull(
                                            window.rows().header())
                                    .amendedAtS()
                                    .size())
                            .sum();
        }
        buckets.stream().forEach(bucket -> {
            Bytes rows = sum.block(bucket);
            if (rows.isEmpty()) {
                byBucket.set(bucket, EMPTY);
            } else if (rows.length() <= MOST_BUCKET_BYTES) {
                byBucket.set(bucket, rows.copy());
                bytes += ARRAY_BYTES + rows.length();
            }
        });
        return bytes - before;
    }
}
