package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/** Numbers the short JSON values that a writer meets again and again. It compares the text, so collisions only cost room. */
final class CommonWords {
    static final int ABSENT = -1;
    static final int MAX_WORD_BYTES = 64;

    private static final int MAX_WORDS = 1 << 13;
    private static final int MAX_PROBES = 8;
    private static final int SLOT = 4;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** Each word after a byte of length. */
    private final Encoder text = new Encoder();
    /** Four longs for each word: its number, where its text starts and its length; then its first, middle and last bytes. */
    private long[] slots = new long[16 * SLOT];

    private int size;
    private int takenBytes;

    /** The word's number, which is {@link #size} less one if it is new; or {@link #ABSENT} if there is no room. */
    int number(byte[] json, int from, int length) {
        long mask = Words.mask(length);
        int lastAt = Math.max(0, length - Long.BYTES);
        long first = Words.at(json, from) & mask;
        long middle = Words.at(json, from + (lastAt >> 1)) & mask;
        long last = Words.at(json, from + lastAt) & mask;
        int home = home(first, middle, last);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = (home + probe * SLOT) & (slots.length - SLOT);
            long entry = slots[slot];
            long difference = (slots[slot + 1] ^ first) | (slots[slot + 2] ^ middle) | (slots[slot + 3] ^ last);
            if ((difference | ((entry & 0xFF) ^ length)) == 0
                    && (length <= 3 * Long.BYTES || Words.same(json, from, text.array(), (int) entry >>> 8, length))) {
                return (int) (entry >>> 32);
            }
            if (entry == 0 && size < MAX_WORDS) {
                slots[slot + 1] = first;
                slots[slot + 2] = middle;
                slots[slot + 3] = last;
                return define(slot, json, from, length);
            }
        }
        return ABSENT;
    }

    int size() {
        return size;
    }

    private int define(int slot, byte[] json, int from, int length) {
        slots[slot] = (long) size << 32 | (long) (text.size() + 1) << 8 | length;
        text.putBytes(json, from, length);
        if (++size * 4 * SLOT > slots.length) {
            grow();
        }
        return size - 1;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int from = 0; from < old.length; from += SLOT) {
            if (old[from] != 0) {
                int slot = home(old[from + 1], old[from + 2], old[from + 3]) & (slots.length - SLOT);
                while (slots[slot] != 0) {
                    slot = (slot + SLOT) & (slots.length - SLOT);
                }
                System.arraycopy(old, from, slots, slot, SLOT);
            }
        }
    }

    private static int home(long first, long middle, long last) {
        long mixed = (first + Long.rotateLeft(middle, 21) + Long.rotateLeft(last, 43)) * ODD;
        return (int) (mixed >>> 48) * SLOT;
    }

    /** The words defined since the last call, valid until the next definition. */
    Bytes takeDefined() {
        Bytes defined = new Bytes(text.array(), takenBytes, text.size() - takenBytes);
        takenBytes = text.size();
        return defined;
    }

    int definedBytes() {
        return text.size() - takenBytes;
    }

    void clear() {
        Arrays.fill(slots, 0);
        text.truncate(0);
        takenBytes = 0;
        size = 0;
    }
}
