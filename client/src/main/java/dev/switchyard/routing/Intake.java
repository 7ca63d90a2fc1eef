package dev.switchyard.routing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gathers one partition's events into chunks, and counts their bytes until they have verdicts. */
final class Intake {
    /** A chunk's events share one deadline, so one that cannot leave stops taking more. */
    private static final long MAX_OPEN_MS = 200;

    private static final int MIN_CAPACITY = 256;

    private final AtomicLong routerBytes;
    private final long maxBytes;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private long sequence;
    private int usualBytes;
    private long heldBytes;

    Intake(AtomicLong routerBytes, long maxBytes) {
        this.routerBytes = routerBytes;
        this.maxBytes = maxBytes;
    }

    /** Copies in a share, or leaves all of it unknown. The router's count of bytes has it already. A share that fits in one chunk is never cut, which a relay relies on. */
    void add(Split split, int share, long nowMs) {
        int from = split.firstSlot(share);
        int end = split.endSlot(share);
        int bytes = split.offsets[end] - split.offsets[from];
        if (heldBytes >= maxBytes) {
            routerBytes.addAndGet(-bytes);
            split.delivery.explain(Setback.OVERLOADED);
            split.delivery.settle(end - from);
            return;
        }
        heldBytes += bytes;
        Chunk chunk = chunks.peekLast();
        if (chunk == null || nowMs - chunk.createdMs > MAX_OPEN_MS || chunk.size() + bytes > Chunk.MAX_BYTES) {
            chunk = open(nowMs, Math.max(bytes, usualBytes + usualBytes / 4) + MIN_CAPACITY);
        }
        while (from < end) {
            int to = split.endWithin(from, end, Chunk.MAX_BYTES - chunk.size());
            if (to == from && chunk.count() > 0) {
                chunk = open(nowMs, Chunk.MAX_BYTES);
                continue;
            }
            to = Math.max(to, from + 1);
            int offset = split.offsets[from];
            chunk.add(split.delivery, from, to - from, split.array, offset, split.offsets[to] - offset);
            from = to;
        }
    }

    private Chunk open(long nowMs, int capacity) {
        Chunk chunk = new Chunk(sequence++, nowMs, Math.min(capacity, Chunk.MAX_BYTES));
        chunks.add(chunk);
        return chunk;
    }

    /** Takes the oldest chunk, if it has gathered for this long or takes no more. */
    @Nullable
    Chunk takeGathered(long gatherMs, long nowMs) {
        return take(chunks.size() > 1 ? nowMs : nowMs - Math.min(gatherMs, MAX_OPEN_MS));
    }

    /** Takes the oldest chunk, if it was opened no later than this. */
    @Nullable
    Chunk take(long createdByMs) {
        Chunk oldest = chunks.peek();
        if (oldest == null || oldest.createdMs > createdByMs) {
            return null;
        }
        usualBytes = oldest.size();
        return chunks.remove();
    }

    /** Counts bytes that await a verdict; a negative number lets them go. */
    void hold(long bytes) {
        heldBytes += bytes;
        routerBytes.addAndGet(bytes);
    }

    boolean isIdle() {
        return heldBytes == 0;
    }
}
