package dev.switchyard.storage.identity;

import java.util.function.LongSupplier;

/** Tells whether a store's reads would hold up its thread. Handing them to another costs as much as twenty quick ones. */
final class ReadPace {
    /** Ten times what a read from the page cache takes. */
    private static final long SLOW_NANOS = 50_000;
    /** Some reads wait for the disk. That matters only if they are so many that they take a share of the thread's time. */
    private static final long MIXED_NANOS = 15_000;

    private static final int SHARE_OF_TIME = 4;
    private static final long REMEMBERED_NANOS = 50_000_000;
    /** So that one pause of the thread is not taken for a slow disk. */
    private static final long LONGEST_COUNTED_NANOS = 1_000_000;

    private static final int AVERAGED_SEARCHES = 32;

    private final LongSupplier nanoTime;
    private long usualNanos;
    private long notedAtNanos;
    /** How far reads have been beyond their share of late, or within it. */
    private long excessNanos = -REMEMBERED_NANOS;

    ReadPace(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        notedAtNanos = nanoTime.getAsLong();
    }

    void note(int reads, long nanos) {
        usualNanos += (Math.min(LONGEST_COUNTED_NANOS, nanos / reads) - usualNanos) / AVERAGED_SEARCHES;
        long now = nanoTime.getAsLong();
        long excess = excessNanos + SHARE_OF_TIME * nanos - (now - notedAtNanos);
        excessNanos = Math.max(-REMEMBERED_NANOS, Math.min(REMEMBERED_NANOS, excess));
        notedAtNanos = now;
    }

    boolean isSlow() {
        return usualNanos > (excessNanos > 0 ? MIXED_NANOS : SLOW_NANOS);
    }
}
