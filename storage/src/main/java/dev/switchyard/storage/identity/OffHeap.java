package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

/** Memory outside the heap that starts on a cache line. */
record OffHeap(long allocation, long start, long bytes) {
    static final int LINE_BYTES = 64;

    /** Small steps let safepoints in. */
    private static final int ZEROED_AT_ONCE = 1 << 20;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private static int touched;

    /** Loads a range in order, which is far quicker than meeting its lines at random. */
    static void prefetch(long address, long bytes) {
        int sum = 0;
        for (long at = 0; at < bytes; at += LINE_BYTES) {
            sum += UNSAFE.getByte(address + at);
        }
        if (sum == Integer.MIN_VALUE) { // Threads would fight over a line that they always wrote.
            touched = sum;
        }
    }

    static OffHeap unset(long bytes) {
        long allocation = UNSAFE.allocateMemory(bytes + LINE_BYTES);
        return new OffHeap(allocation, (allocation + LINE_BYTES - 1) & -LINE_BYTES, bytes);
    }

    static OffHeap zeroed(long bytes) {
        OffHeap memory = unset(bytes);
        for (long at = 0; at < bytes; at += ZEROED_AT_ONCE) {
            UNSAFE.setMemory(memory.start + at, Math.min(ZEROED_AT_ONCE, bytes - at), (byte) 0);
        }
        return memory;
    }

    void free() {
        UNSAFE.freeMemory(allocation);
    }
}
