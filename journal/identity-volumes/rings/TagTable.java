package dev.switchyard.storage.identity;

import java.util.ArrayDeque;
import java.util.Deque;

/** The tags of some whole slices, in a table of fixed size. A tag's stamp names its segment. */
final class TagTable implements AutoCloseable {
    /** Of a bucket's 15 slots. A look-up reads 1.3 cache lines at 12, and about 2 at 14. */
    private static final int MAX_PER_BUCKET = 14;

    private record Held(long sequence, int entries) {}

    private final Buckets buckets;
    private final Deque<Held> held = new ArrayDeque<>();
    private long entries;

    TagTable(long capacity, long firstSequence) {
        buckets = new Buckets(capacity / MAX_PER_BUCKET + 1, firstSequence);
    }

    Buckets buckets() {
        return buckets;
    }

    long capacity() {
        return buckets.count() * MAX_PER_BUCKET;
    }

    long entries() {
        return entries;
    }

    /** Stamps never wrap, so each table retires in the end. */
    boolean canTake(Slice slice, long sequence) {
        return buckets.stamp(sequence) <= Buckets.MAX_STAMP && entries + slice.size() <= capacity();
    }

    /** Whether half its stamps have gone on segments before this one. */
    boolean isWorn(long firstSequence) {
        return buckets.stamp(firstSequence) > Buckets.MAX_STAMP / 2;
    }

    long memoryBytes() {
        return buckets.count() * Buckets.BYTES;
    }

    void add(Slice slice, long sequence, Lines batch) {
        buckets.insert(slice, sequence, batch);
        held.add(new Held(sequence, slice.size()));
        entries += slice.size();
    }

    void forgetBefore(long sequence) {
        while (!held.isEmpty() && held.peek().sequence() < sequence) {
            buckets.forgetThrough(held.peek().sequence());
            entries -= held.remove().entries();
        }
    }

    @Override
    public void close() {
        buckets.close();
    }
}
