package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

/**
 * A fixed array of cache lines outside the heap, each a ring of 15 (tag, stamp) pairs. Stamps only rise, and those
 * below a floor have expired, so an insert overwrites the ring's oldest pair and nothing is ever deleted.
 *
 * <p>A pair that finds its ring full goes on to another bucket, and leaves a trace so that look-ups follow it.
 *
 * <pre>
 * tags:15x2  state:2 (the oldest slot:4 bits, a filter of the tags passed on:12 bits)
 * stamps:15x2  the stamp of the last pair passed on:2
 * </pre>
 *
 * A line is named by its address. The methods use arithmetic where a branch would often be mispredicted.
 */
final class Buckets implements AutoCloseable {
    static final int BYTES = 64;
    static final int MAX_STAMP = Character.MAX_VALUE;

    private static final int SLOTS = 15;
    private static final int STATE = 2 * SLOTS;
    private static final int STAMPS = 32;
    private static final int PASSED_STAMP = STAMPS + 2 * SLOTS;
    private static final int CURSOR_MASK = 0xF;
    private static final long LANES = 0x0001_0001_0001_0001L;

    private final long allocation;
    private final long start;
    private final long count;
    /** The sequence number that stamp 0, which marks a slot never used, stands for. */
    private final long origin;

    private int floor = 1;
    private int longestProbe;

    Buckets(long atLeast, long firstSequence) {
        count = Math.max(atLeast, 8) | 1; // Odd, so that steps of a power of two reach every bucket.
        origin = firstSequence - 1;
        allocation = UNSAFE.allocateMemory((count + 1) * BYTES);
        start = (allocation + BYTES - 1) & -BYTES;
        for (long at = 0; at < count * BYTES; at += 1 << 20) {
            UNSAFE.setMemory(start + at, Math.min(1 << 20, count * BYTES - at), (byte) 0); // Lets safepoints in.
        }
    }

    long count() {
        return count;
    }

    /** It fits only up to {@link #MAX_STAMP}. */
    long stamp(long sequence) {
        return sequence - origin;
    }

    void forgetThrough(long sequence) {
        floor = (int) stamp(sequence) + 1;
    }

    /** No pair is further than this many lines along its way. */
    int longestProbe() {
        return longestProbe;
    }

    /** The caller must leave some slots free. */
    void insert(Slice slice, long sequence, Lines batch) {
        int stamp = (int) stamp(sequence);
        for (int done = 0; done < slice.size(); done += Lines.MAX) {
            int pending = Math.min(Lines.MAX, slice.size() - done);
            for (int i = 0; i < pending; i++) {
                long high = slice.high(done + i);
                batch.set(i, home(high), (char) high);
            }
            for (int probe = 1; pending > 0; probe++) {
                batch.load(pending);
                pending = place(batch, pending, stamp);
                passOn(batch, pending, stamp);
                longestProbe = Math.max(longestProbe, probe);
            }
        }
    }

    /** Returns how many found no room, and moves them to the front of the batch. */
    private int place(Lines batch, int pending, int stamp) {
        int lowest = floor;
        int left = 0;
        for (int i = 0; i < pending; i++) {
            long line = batch.line(i);
            int tag = batch.key(i);
            int state = UNSAFE.getChar(line + STATE);
            int cursor = state & CURSOR_MASK;
            long slot = line + 2L * cursor;
            int oldStamp = UNSAFE.getChar(slot + STAMPS);
            int free = (oldStamp - lowest) >> 31;
            int step = 1 - (SLOTS & ((SLOTS - 2 - cursor) >> 31));
            UNSAFE.putChar(slot, (char) choose(free, tag, UNSAFE.getChar(slot)));
            UNSAFE.putChar(slot + STAMPS, (char) choose(free, stamp, oldStamp));
            UNSAFE.putChar(line + STATE, (char) (state + (step & free)));
            batch.set(left, line, tag);
            left += 1 + free;
        }
        return left;
    }

    private void passOn(Lines batch, int pending, int stamp) {
        for (int i = 0; i < pending; i++) {
            long line = batch.line(i);
            char tag = (char) batch.key(i);
            int stale = (UNSAFE.getChar(line + PASSED_STAMP) - floor) >> 31;
            int state = UNSAFE.getChar(line + STATE) & (~stale | CURSOR_MASK);
            UNSAFE.putChar(line + STATE, (char) (state | (1 << filterBit(tag))));
            UNSAFE.putChar(line + PASSED_STAMP, (char) stamp);
            batch.set(i, next(line, tag), tag);
        }
    }

    /** The bits after the shard's choose the line, as they choose a block, so a slice goes in from left to right. */
    long home(long high) {
        return start + (((high << Shard.BITS >>> Integer.SIZE) * count) >>> Integer.SIZE) * BYTES;
    }

    long next(long line, char tag) {
        long next = line + (BYTES << (tag & 3));
        return next < start + count * BYTES ? next : next - count * BYTES;
    }

    /** 1 if a pair with this tag may ever have been passed on from the line, and otherwise 0. */
    static int hasTrace(long line, char tag) {
        return (UNSAFE.getChar(line + STATE) >>> filterBit(tag)) & 1;
    }

    /** 1 if the last pair that was passed on from the line has not expired, and otherwise 0. */
    int isTraceLive(long line) {
        return (floor - 1 - UNSAFE.getChar(line + PASSED_STAMP)) >>> 31;
    }

    static boolean mayHold(long line, char tag) {
        long tags = tag * LANES;
        long zeros = zeroLanes(UNSAFE.getLong(line) ^ tags)
                | zeroLanes(UNSAFE.getLong(line + 8) ^ tags)
                | zeroLanes(UNSAFE.getLong(line + 16) ^ tags)
                | zeroLanes(UNSAFE.getLong(line + 24) ^ tags);
        return (zeros & (LANES << 15)) != 0;
    }

    /** Sets the top bit of some 16-bit lane if any lane is zero. */
    private static long zeroLanes(long word) {
        return (word - LANES) & ~word;
    }

    /** Reports the segment of every unexpired pair in the line with this tag. */
    void report(long line, char tag, int identity, Candidates candidates) {
        for (long slot = line; slot < line + STATE; slot += 2) {
            if (UNSAFE.getChar(slot) == tag && UNSAFE.getChar(slot + STAMPS) >= floor) {
                candidates.add(identity, origin + UNSAFE.getChar(slot + STAMPS));
            }
        }
    }

    private static int filterBit(char tag) {
        return 4 + ((tag * 12) >>> Character.SIZE);
    }

    private static int choose(int mask, int ifSet, int ifClear) {
        return ifClear ^ ((ifSet ^ ifClear) & mask);
    }

    @Override
    public void close() {
        UNSAFE.freeMemory(allocation);
    }
}
