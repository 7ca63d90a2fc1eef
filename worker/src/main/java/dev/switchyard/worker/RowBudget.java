package dev.switchyard.worker;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory for the rows of all a worker's runs, which together hold at most about twice its size. Any thread may use it. */
final class RowBudget {
    private final long sizeBytes;
    private final AtomicInteger runs = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();

    RowBudget(long sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    void open() {
        runs.incrementAndGet();
    }

    void close(long runsBytes) {
        runs.decrementAndGet();
        add(-runsBytes);
    }

    void add(long bytes) {
        heldBytes.addAndGet(bytes);
    }

    /** Rows that are spilled and then added to again are committed twice, so a run may pass its share while there is room. */
    long limitOfARun() {
        long shareBytes = sizeBytes / Math.max(1, runs.get());
        return heldBytes.get() < sizeBytes ? Math.max(shareBytes, sizeBytes / 3) : shareBytes;
    }
}
