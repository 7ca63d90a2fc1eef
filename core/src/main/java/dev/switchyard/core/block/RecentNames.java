package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Spares a {@link Numbering} its two keyed hashes for the few names that most events share, as they do their sources. It
 * compares the text, so names that collide here only cost time.
 */
final class RecentNames {
    private static final int SLOT_BITS = 10;
    private static final int MAX_NAME_BYTES = 64;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private static final class Slot {
        final byte[] text = new byte[MAX_NAME_BYTES];
        int length;
        /** The last 8 bytes, or fewer. */
        long tail;

        long high;
        long low;
        long found;

        /** Word by word, which for such short text is quicker than {@link Arrays#equals}. */
        boolean holds(byte[] name, int offset, int nameLength, long nameTail) {
            long difference = (length ^ nameLength) | (tail ^ nameTail);
            for (int at = 0; at < nameLength - Long.BYTES; at += Long.BYTES) {
                difference |= Decoder.fixedAt(text, at) ^ Decoder.fixedAt(name, offset + at);
            }
            return difference == 0;
        }
    }

    private final Numbering numbering;
    private final @Nullable Slot[] slots = new Slot[1 << SLOT_BITS];

    RecentNames(Numbering numbering) {
        this.numbering = numbering;
    }

    /** As {@link Numbering#find}, and with the same effect on it. The array has 8 bytes before the name's end. */
    long find(byte[] name, int offset, int length) {
        if (length > MAX_NAME_BYTES) {
            return numbering.find(name, offset, length);
        }
        long tail =
                Decoder.fixedAt(name, offset + length - Long.BYTES) >>> (Byte.SIZE * Math.max(0, Long.BYTES - length));
        int place = place(name, offset, length, tail);
        Slot slot = slots[place];
        if (slot != null && slot.holds(name, offset, length, tail)) {
            numbering.high = slot.high;
            numbering.low = slot.low;
            return slot.found;
        }
        long found = numbering.find(name, offset, length);
        if (found != Numbering.ABSENT) {
            slot = slot == null ? new Slot() : slot;
            System.arraycopy(name, offset, slot.text, 0, length);
            slot.length = length;
            slot.tail = tail;
            slot.high = numbering.high;
            slot.low = numbering.low;
            slot.found = found;
            slots[place] = slot;
        }
        return found;
    }

    private static int place(byte[] name, int offset, int length, long tail) {
        long hash = tail;
        for (int at = offset; at < offset + length - Long.BYTES; at += Long.BYTES) {
            hash = Long.rotateLeft(hash * ODD, Integer.SIZE) ^ Decoder.fixedAt(name, at);
        }
        return (int) ((Long.rotateLeft(hash * ODD, Integer.SIZE) * ODD) >>> -SLOT_BITS);
    }

    void clear() {
        Arrays.fill(slots, null);
    }
}
