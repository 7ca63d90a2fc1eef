package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sealed windows. Only one thread writes, but any may read, and a read sees every write made before it. */
public interface SealedStore {
    /**
     * Stores one window, atomically. Writing it again changes nothing.
     *
     * @param position its place in the feed of changes; each is higher than the last
     * @param blocks rows by bucket, for the buckets that have any
     */
    void put(Window window, long position, Bytes header, SortedMap<Integer, Bytes> blocks);

    /**
     * As {@link #put}, for a window whose rows are still to be encoded.
     *
     * @param blockOf any thread may call it, at any time; it gives an empty block for a bucket without rows
     */
    default void seal(Window window, long position, Bytes header, IntFunction<Bytes> blockOf) {
        put(window, position, header, byBucket(blockOf));
    }

    static SortedMap<Integer, Bytes> byBucket(IntFunction<Bytes> blockOf) {
        SortedMap<Integer, Bytes> blocks = new TreeMap<>();
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            Bytes block = blockOf.apply(bucket);
            if (!block.isEmpty()) {
                blocks.put(bucket, block);
            }
        }
        return blocks;
    }

    @Nullable
    Bytes header(Window window);

    /** Empty if the bucket has no rows. */
    Bytes block(Window window, int bucket);

    /** In bucket order. */
    List<Bytes> blocks(Window window);

    /** The headers of the stored windows whose position is above this one, in order of position. */
    List<Bytes> headersAfter(long position, int limit);

    /** Deletes the windows of one size that start before this time. */
    void dropBefore(long sizeS, long startS);

    /** Where adjustments are kept. A snapshot holds them with the windows. */
    SortedStore adjustments();
}
