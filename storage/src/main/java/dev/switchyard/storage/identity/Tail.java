package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The identities that no table has yet, in full, each at a position that counts up: sealed chunks that are being
 * written, the open segment's chunks, its newest identities unsorted, and last a leader's claims. It has no index, since
 * only a leader needs one.
 */
final class Tail implements AutoCloseable {
    private final List<Chunk> chunks = new ArrayList<>();
    /** Memory that is new to the process costs more to touch than these cost to sort. */
    private final ArrayDeque<OffHeap> spare = new ArrayDeque<>();

    private final Decoded unsorted = new Decoded();
    private long unsortedAt;
    private long openAt;
    private long claimsAt;
    private EventTimes times = EventTimes.NONE;
    private int mostUnsorted;

    long first() {
        return chunks.isEmpty() ? unsortedAt : chunks.get(0).position();
    }

    long claimsAt() {
        return claimsAt;
    }

    long end() {
        return unsortedAt + unsorted.size;
    }

    long size() {
        return end() - first();
    }

    /** How many have been added to the open segment. */
    int openCount() {
        return (int) (claimsAt - openAt);
    }

    /** Of the open segment. */
    EventTimes times() {
        return times;
    }

    long memoryBytes() {
        return (unsortedAt - first()) * SegmentFormat.ENTRY_BYTES
                + (long) spare.size() * Chunk.BYTES
                + (long) unsorted.highs.length * (Long.BYTES + Integer.BYTES);
    }

    /** Append to it to claim. */
    Decoded unsorted() {
        return unsorted;
    }

    /** Where a position that is not yet in a chunk is in {@link #unsorted}. */
    int place(long position) {
        return (int) (position - unsortedAt);
    }

    /** Whether these are the oldest claims, in their order. */
    boolean isClaimed(Fingerprints identities) {
        if (identities.size() > end() - claimsAt) {
            return false;
        }
        long[] highs = unsorted.highs;
        int[] lows = unsorted.lows;
        long difference = 0;
        for (int i = 0, first = place(claimsAt), count = identities.size(); i < count; i++) {
            difference |= (highs[first + i] ^ identities.high(i)) | (lows[first + i] ^ (int) identities.low(i));
        }
        return difference == 0;
    }

    void claimAll(Fingerprints identities) {
        int first = unsorted.extend(identities.size());
        long[] highs = unsorted.highs;
        int[] lows = unsorted.lows;
        for (int i = 0, count = identities.size(); i < count; i++) {
            highs[first + i] = identities.high(i);
            lows[first + i] = (int) identities.low(i);
        }
    }

    void dropClaims() {
        unsorted.size = place(claimsAt);
    }

    /** Adds so many of the oldest claims to the open segment. */
    void add(int count, EventTimes theirs) {
        claimsAt += count;
        times = count == 0 ? times : times.and(theirs);
        mostUnsorted = Math.max(mostUnsorted, unsorted.size);
        sort(place(claimsAt) / Chunk.ENTRIES * Chunk.ENTRIES);
    }

    private void sort(int count) {
        for (int from = 0; from < count; from += Chunk.ENTRIES) {
            OffHeap memory = spare.isEmpty() ? OffHeap.unset(Chunk.BYTES) : spare.pop();
            chunks.add(new Chunk(memory, unsortedAt + from, unsorted, from, Math.min(count, from + Chunk.ENTRIES)));
        }
        if (count > 0) {
            unsortedAt += count;
            unsorted.size -= count;
            System.arraycopy(unsorted.highs, count, unsorted.highs, 0, unsorted.size);
            System.arraycopy(unsorted.lows, count, unsorted.lows, 0, unsorted.size);
        }
    }

    /** Ends the open segment. Its chunks stay here too, until they are {@link #release}d. */
    List<Chunk> seal() {
        sort(place(claimsAt));
        List<Chunk> sealed =
                chunks.stream().filter(chunk -> chunk.position() >= openAt).toList();
        openAt = claimsAt;
        times = EventTimes.NONE;
        return sealed;
    }

    /** Drops its oldest identities, which a table now has. */
    void release(int count) {
        long until = first() + count;
        while (first() < until) {
            spare.push(chunks.remove(0).memory());
        }
    }

    /** Gives back the room that it has not needed since the last call. */
    void shrink() {
        freeSpare(chunks.size() / 4);
        int needed = Math.max(mostUnsorted, unsorted.size);
        if (unsorted.highs.length > 4 * needed) {
            unsorted.highs = Arrays.copyOf(unsorted.highs, 2 * needed);
            unsorted.lows = Arrays.copyOf(unsorted.lows, 2 * needed);
        }
        mostUnsorted = 0;
    }

    /** Whether the identity came at that position, or at least into the same chunk. */
    boolean holds(int positionsLowBits, long high, int low) {
        long position = first() + Integer.toUnsignedLong(positionsLowBits - (int) first());
        if (position >= end()) {
            return false;
        }
        if (position >= unsortedAt) {
            return unsorted.highs[place(position)] == high && unsorted.lows[place(position)] == low;
        }
        // No chunk is longer than this, and only a segment's last is shorter.
        int index = (int) ((position - first()) / Chunk.ENTRIES);
        while (index + 1 < chunks.size() && chunks.get(index + 1).position() <= position) {
            index++;
        }
        return chunks.get(index).contains(high, low);
    }

    /** Oldest first. */
    List<Chunk> chunks() {
        return chunks;
    }

    private void freeSpare(int kept) {
        while (spare.size() > kept) {
            spare.pop().free();
        }
    }

    @Override
    public void close() {
        freeSpare(0);
        chunks.forEach(chunk -> chunk.memory().free());
        chunks.clear();
    }
}
