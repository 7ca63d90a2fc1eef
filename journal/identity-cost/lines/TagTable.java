package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * An 18-bit tag for each fingerprint of a volume, in cache lines outside the heap. It never leaves one out, and names a
 * wrong one for about one look-up in eight thousand. A tag that finds its line full goes on to another, and leaves a
 * trace so that look-ups follow it.
 *
 * <p>Beside each tag is a stamp, which names its segment. Only a match needs it, so stamps leave memory once they are in
 * a {@link TagFile}.
 *
 * <pre>
 * line  16 bits of each tag:28x2 (0 if the slot is free)  the other 2 bits of each:7  traces:1
 * side  stamps:28  the number of tags:4
 * </pre>
 */
final class TagTable implements AutoCloseable {
    static final int SLOTS = 28;
    static final int LINE_BYTES = OffHeap.LINE_BYTES;
    static final int SIDE_BYTES = 32;
    static final int STAMPS = 256;

    /** A look-up then reads about 1.25 lines. */
    private static final int TAGS_PER_LINE = 26;

    private static final int LONGEST_STEP = 256;
    private static final int LAST_WORD = 2 * SLOTS;
    private static final int TRACES = LINE_BYTES - 1;
    private static final long LANES = 0x0001_0001_0001_0001L;

    private final int lines;
    private final OffHeap tags;
    private final long start;
    private @Nullable OffHeap sides;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that warm the cache.
    private int touched;

    private TagTable(int lines, boolean empty) {
        this.lines = lines;
        tags = empty ? OffHeap.zeroed((long) lines * LINE_BYTES) : OffHeap.unset((long) lines * LINE_BYTES);
        start = tags.start();
        sides = empty ? OffHeap.zeroed((long) lines * SIDE_BYTES) : null;
    }

    /** A prime, so that steps of any length reach every line. */
    static int linesFor(long entries) {
        long least = Math.max(LONGEST_STEP, entries / TAGS_PER_LINE);
        return BigInteger.valueOf(least).nextProbablePrime().intValueExact();
    }

    static TagTable withRoomFor(long entries) {
        return new TagTable(linesFor(entries), true);
    }

    /** The caller must fill every line. */
    static TagTable toLoad(int lines) {
        return new TagTable(lines, false);
    }

    int lines() {
        return lines;
    }

    static long capacity(int lines) {
        return (long) lines * TAGS_PER_LINE;
    }

    static long bytesWhileFilling(long entries) {
        return entries / TAGS_PER_LINE * (LINE_BYTES + SIDE_BYTES);
    }

    long memoryBytes() {
        return (long) lines * (LINE_BYTES + (sides == null ? 0 : SIDE_BYTES));
    }

    boolean hasStamps() {
        return sides != null;
    }

    long address(int line) {
        return start + (long) line * LINE_BYTES;
    }

    long sideAddress(int line) {
        if (sides == null) {
            throw new IllegalStateException("the stamps have left memory");
        }
        return sides.start() + (long) line * SIDE_BYTES;
    }

    int stamp(int line, int slot) {
        return Byte.toUnsignedInt(UNSAFE.getByte(sideAddress(line) + slot));
    }

    /** The top bits choose the line, as they choose a block, so a segment goes in from left to right. */
    static int home(long high, int lines) {
        return SegmentFormat.block(high, lines);
    }

    /** Backwards, where a sweep has just been. */
    static int next(int line, long high, int lines) {
        int next = line - 1 - ((int) (high >>> 21) & (LONGEST_STEP - 1));
        return next >= 0 ? next : next + lines;
    }

    private static int tag(long high) {
        return Math.max(1, (char) high);
    }

    private static int restOfTag(long high) {
        return (int) high >>> Character.SIZE & 3;
    }

    private static int traceBit(long high) {
        return (int) high >>> 18 & 7;
    }

    /** The caller must stay within its capacity. */
    void insert(Decoded identities, int stamp) {
        long[] highs = identities.highs;
        int count = identities.size;
        long firstLine = address(0);
        long firstSide = sideAddress(0);
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long line = home(highs[i], lines);
            sum += UNSAFE.getByte(firstLine + line * LINE_BYTES) + UNSAFE.getByte(firstSide + line * SIDE_BYTES);
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            long high = highs[i];
            int place = home(high, lines);
            int slot;
            while ((slot = UNSAFE.getByte(firstSide + (long) place * SIDE_BYTES + SLOTS)) == SLOTS) {
                long traces = firstLine + (long) place * LINE_BYTES + TRACES;
                UNSAFE.putByte(traces, (byte) (UNSAFE.getByte(traces) | 1 << traceBit(high)));
                place = next(place, high, lines);
            }
            long line = firstLine + (long) place * LINE_BYTES;
            long side = firstSide + (long) place * SIDE_BYTES;
            UNSAFE.putChar(line + 2L * slot, (char) tag(high));
            UNSAFE.putLong(line + LAST_WORD, UNSAFE.getLong(line + LAST_WORD) | (long) restOfTag(high) << (2 * slot));
            UNSAFE.putByte(side + slot, (byte) stamp);
            UNSAFE.putByte(side + SLOTS, (byte) (slot + 1));
        }
    }

    /** A quick test, of 16 bits, before {@link #matches}. */
    static boolean mayHold(long line, long high) {
        long wanted = tag(high) * LANES;
        long zeros = zeroLanes(UNSAFE.getLong(line) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 8) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 16) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 24) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 32) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 40) ^ wanted)
                | zeroLanes(UNSAFE.getLong(line + 48) ^ wanted);
        return (zeros & (LANES << 15)) != 0;
    }

    /** Sets the top bit of some 16-bit lane if any lane is zero. */
    private static long zeroLanes(long word) {
        return (word - LANES) & ~word;
    }

    /**
     * A bit for each slot of the line that has the fingerprint's tag.
     *
     * @param array null if the line is outside the heap
     */
    static int matches(byte @Nullable [] array, long line, long high) {
        long rests = UNSAFE.getLong(array, line + LAST_WORD);
        int slots = 0;
        for (int slot = 0; slot < SLOTS; slot++) {
            if (UNSAFE.getChar(array, line + 2L * slot) == tag(high) && (rests >>> (2 * slot) & 3) == restOfTag(high)) {
                slots |= 1 << slot;
            }
        }
        return slots;
    }

    /** 1 if the fingerprint may have been passed on from the line, and otherwise 0. */
    static int hasTrace(byte @Nullable [] array, long line, long high) {
        return UNSAFE.getByte(array, line + TRACES) >>> traceBit(high) & 1;
    }

    void dropStamps() {
        if (sides != null) {
            sides.free();
            sides = null;
        }
    }

    @Override
    public void close() {
        dropStamps();
        tags.free();
    }
}
