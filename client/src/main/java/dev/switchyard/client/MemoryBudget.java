package dev.switchyard.client;

import java.util.concurrent.Semaphore;

/** Counts the bytes that await results, and makes senders wait for room in the order that they came. */
final class MemoryBudget {
    private static final int UNIT_BYTES = 64;

    private final int units;
    private final Semaphore free;

    MemoryBudget(long bytes) {
        units = (int) Math.min(Integer.MAX_VALUE, bytes / UNIT_BYTES + 1);
        free = new Semaphore(units, true);
    }

    /** Returns what to {@link #release}. More than the whole budget waits until it has the budget to itself. */
    int acquire(long bytes) throws InterruptedException {
        int needed = (int) Math.min(units, bytes / UNIT_BYTES + 1);
        free.acquire(needed);
        return needed;
    }

    boolean isAwaited() {
        return free.hasQueuedThreads();
    }

    void release(int taken) {
        free.release(taken);
    }
}
