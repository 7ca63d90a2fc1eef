package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;

/** Finds a number by a text. It compares the text, so collisions only cost room. */
final class TextTable {
    static final int ABSENT = -1;
    static final int MAX_TEXT_BYTES = 255;

    private static final int MAX_PROBES = 16;
    private static final int FEW = 64;
    private static final int SLOT = 4;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final Encoder texts = new Encoder(0);

    /** Four longs for each text: its number, where it starts and its length; then its first, middle and last bytes. */
    private long[] slots = new long[4 * SLOT];

    private int size;

    // Of the text that was last missed.
    private long missedFirst;
    private long missedMiddle;
    private long missedLast;

    /** The text must not be empty, and must not end within its array's first word. */
    int find(byte[] text, int from, int length) {
        int lastAt = from + length - Long.BYTES;
        int firstAt = Math.min(from, lastAt);
        int surplusBits = (from - firstAt) * Byte.SIZE;
        long first = Decoder.fixedAt(text, firstAt) >>> surplusBits;
        long middle = Decoder.fixedAt(text, (firstAt + lastAt) >>> 1) >>> surplusBits;
        long last = Decoder.fixedAt(text, lastAt) >>> surplusBits;
        int slot = (hash(first, middle, last) * SLOT) & (slots.length - SLOT);
        return matches(slot, first, middle, last, length) && length <= 3 * Long.BYTES
                ? (int) (slots[slot] >>> 32)
                : search(text, from, length, first, middle, last);
    }

    private boolean matches(int slot, long first, long middle, long last, int length) {
        long[] table = slots;
        long difference = (table[slot + 1] ^ first) | (table[slot + 2] ^ middle) | (table[slot + 3] ^ last);
        return (difference | ((table[slot] & 0xFF) ^ length)) == 0;
    }

    private int search(byte[] text, int from, int length, long first, long middle, long last) {
        int slot = (hash(first, middle, last) * SLOT) & (slots.length - SLOT);
        for (int probe = 0; probe < MAX_PROBES && slots[slot] != 0; probe++) {
            if (matches(slot, first, middle, last, length)
                    && (length <= 3 * Long.BYTES
                            || Words.same(text, from, texts.array(), (int) slots[slot] >>> 8, length))) {
                return (int) (slots[slot] >>> 32);
            }
            slot = (slot + SLOT) & (slots.length - SLOT);
        }
        missedFirst = first;
        missedMiddle = middle;
        missedLast = last;
        return ABSENT;
    }

    /** 16 bits. */
    int hashOfMissed() {
        return hash(missedFirst, missedMiddle, missedLast);
    }

    /** Adds the text that {@link #find} has just missed. Among many that collide, it may be missed again. */
    void addMissed(byte[] text, int from, int length, int number) {
        put((long) number << 32 | (long) texts.size() << 8 | length, missedFirst, missedMiddle, missedLast);
        texts.putRaw(text, from, length);
        // A few texts are looked up all the time, and are worth the room in which they seldom collide.
        if (++size * SLOT * (size <= FEW ? 16 : 4) > slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (int slot = 0; slot < old.length; slot += SLOT) {
                if (old[slot] != 0) {
                    put(old[slot], old[slot + 1], old[slot + 2], old[slot + 3]);
                }
            }
        }
    }

    int size() {
        return size;
    }

    private void put(long entry, long first, long middle, long last) {
        int slot = (hash(first, middle, last) * SLOT) & (slots.length - SLOT);
        while (slots[slot] != 0) {
            slot = (slot + SLOT) & (slots.length - SLOT);
        }
        slots[slot] = entry;
        slots[slot + 1] = first;
        slots[slot + 2] = middle;
        slots[slot + 3] = last;
    }

    private static int hash(long first, long middle, long last) {
        long mixed = (first + Long.rotateLeft(middle, 21) + Long.rotateLeft(last, 43)) * ODD;
        return (int) (mixed >>> 48);
    }
}
