package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/** Numbers the short JSON values that a writer meets again and again. It compares the text, so collisions only cost room. */
final class CommonWords {
    static final int ABSENT = -1;
    static final int MAX_WORD_BYTES = 64;

    private static final int MAX_WORDS = 1 << 14;
    private static final int MAX_PROBES = 8;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** Each word after a byte of length. */
    private final Encoder text = new Encoder();
    /** For each word: its number, where its text starts, and its length. Zero is an empty slot. */
    private long[] slots = new long[64];

    private int size;
    private int takenBytes;

    /** The word's number, which is {@link #size} less one if it is new; or {@link #ABSENT} if there is no room. */
    int number(byte[] json, int from, int length) {
        int home = hash(json, from, length);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = (home + probe) & (slots.length - 1);
            long entry = slots[slot];
            if (entry == 0) {
                return size == MAX_WORDS ? ABSENT : define(slot, json, from, length);
            }
            if ((entry & 0xFF) == length && Words.same(json, from, text.array(), (int) entry >>> 8, length)) {
                return (int) (entry >>> 32);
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
        if (++size * 4 > slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            Arrays.stream(old).filter(entry -> entry != 0).forEach(this::place);
        }
        return size - 1;
    }

    private void place(long entry) {
        int slot = hash(text.array(), (int) entry >>> 8, (int) entry & 0xFF);
        while (slots[slot & (slots.length - 1)] != 0) {
            slot++;
        }
        slots[slot & (slots.length - 1)] = entry;
    }

    /** Of the first, middle and last eight bytes. */
    private static int hash(byte[] json, int from, int length) {
        long mask = Words.mask(length);
        int last = Math.max(0, length - Long.BYTES);
        long hash = (Words.at(json, from) & mask) * ODD;
        hash = (Long.rotateLeft(hash, 29) ^ (Words.at(json, from + last / 2) & mask)) * ODD;
        hash = (Long.rotateLeft(hash, 29) ^ (Words.at(json, from + last) & mask)) * ODD;
        return (int) (hash >>> 40);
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
