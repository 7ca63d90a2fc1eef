package dev.switchyard.routing;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gathers one log's events into chunks, and counts their bytes until they have verdicts. */
final class Intake {
    /** A chunk's events share one deadline, so one that cannot leave stops taking more. */
    private static final long MAX_OPEN_MS = 200;

    private static final int MIN_CAPACITY = 256;
    private static final int MAX_SPARES = 16;

    private final AtomicLong routerBytes;
    private final long maxBytes;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    /**
     * The arrays of answered chunks, newest first. Writing to new memory costs several times as much. No limit counts them, and
     * a router may serve hundreds of logs, so the collector may take them.
     */
    private final Deque<WeakReference<byte[]>> spares = new ArrayDeque<>();

    private long sequence;
    /** The size of the larger recent chunks. */
    private int usualBytes;

    private long heldBytes;

    Intake(AtomicLong routerBytes, long maxBytes) {
        this.routerBytes = routerBytes;
        this.maxBytes = maxBytes;
    }

    /** Copies in a share, or leaves all of it unknown. A share that fits in one chunk is never cut, which a relay relies on. */
    void add(Split split, int share, long nowMs) {
        int from = split.firstSlot(share);
        int end = split.endSlot(share);
        int bytes = split.offsets[end] - split.offsets[from];
        if (heldBytes >= maxBytes) {
            split.delivery.explain(Setback.OVERLOADED);
            split.delivery.settle(end - from);
            return;
        }
        hold(bytes);
        Chunk chunk = chunks.peekLast();
        if (chunk == null
                || nowMs - chunk.createdMs > MAX_OPEN_MS
                || chunk.size() + bytes > Chunk.MAX_BYTES
                || !chunk.canTake(split)) {
            chunk = open(nowMs, Math.max(bytes, usualBytes));
        }
        while (from < end) {
            int to = split.endWithin(from, end, Chunk.MAX_BYTES - chunk.size());
            if (to == from && chunk.count() > 0) {
                chunk = open(nowMs, Chunk.MAX_BYTES);
                continue;
            }
            to = Math.max(to, from + 1);
            chunk.add(split, from, to);
            chunk.holdsPart |= bytes > Chunk.MAX_BYTES;
            from = to;
        }
    }

    /** Takes back the memory of a chunk that nobody reads any more. */
    void reuse(Chunk answered) {
        byte[] array = answered.bytes().array();

        if (array.length <= 2 * Chunk.MAX_BYTES) {
            spares.push(new WeakReference<>(array));
        }
        if (spares.size() > MAX_SPARES) {
            spares.removeLast();
        }
    }

    private Chunk open(long nowMs, int expectedBytes) {
        // It may wait out an outage, and only the bytes of its events are counted.
        if (!chunks.isEmpty()) {
            chunks.getLast().trim();
        }
        int capacity = Math.min(Chunk.MAX_BYTES, 2 * expectedBytes + MIN_CAPACITY);
        byte[] spare = spares.isEmpty() ? null : spares.pop().get();
        // One that is far too large would hold memory that no limit counts.
        if (spare == null || spare.length < Math.min(capacity, expectedBytes) || spare.length > 8 * capacity) {
            spare = new byte[capacity];
        }
        Chunk chunk = new Chunk(sequence++, nowMs, spare);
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
        usualBytes = Math.max(oldest.size(), usualBytes - usualBytes / 16);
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
