package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/**
 * Gives names their numbers as a writer meets them. It knows a name by 96 bits of its keyed hash, as identities are
 * known, so a look-up reads one cache line and no text.
 */
final class Numbering {
    static final int ABSENT = -1;

    private static final long CHECK = 0xFFFFFFFF00000000L;

    private Encoder defined = new Encoder();
    /** Pairs of words: the high hash; then half the low hash, a note of 12 bits and the number. */
    private long[] slots = new long[16];

    private int size;
    private long textBytes;

    /** Keeps the compiler from dropping the loads that only fetch slots. */
    long touched;

    /** The note shifted left by 20, plus the number; or {@link #ABSENT}. */
    int find(long high, long low) {
        long entry = slots[slot(high, check(low)) + 1];
        return entry == 0 ? ABSENT : (int) entry;
    }

    /**
     * As {@link #find}, for the names that lie in the first slot that they could. It has no branch, so cache misses overlap.
     *
     * @param hashes two for each of so many names
     * @param others gets the places of the rest, for which {@code found} means nothing
     * @return how many those are
     */
    int findAtHome(long[] hashes, int count, int[] found, int[] others) {
        long[] table = slots;
        int mask = table.length - 2;
        int missed = 0;
        for (int i = 0; i < count; i++) {
            found[i] = (int) hashes[2 * i] & mask;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table[found[i]];
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            long high = hashes[2 * i];
            int slot = (int) high & mask;
            long entry = table[slot + 1];
            long difference = (table[slot] ^ high) | ((entry & CHECK) ^ check(hashes[2 * i + 1]));
            found[i] = (int) entry;
            others[missed] = i;
            missed += (int) ((difference | -difference) >>> 63);
        }
        return missed;
    }

    static int noteOf(int found) {
        return found >>> 20;
    }

    /** Numbers a name that {@link #find} has missed, and returns its number. */
    int define(Names names, long[] hashes, int name, int note) {
        put(hashes[2 * name], check(hashes[2 * name + 1]) | (long) note << 20 | size);
        defined.putRaw(names.array(), names.offset(name), names.length(name));
        textBytes += names.length(name);
        if (++size * 4 > slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (int i = 0; i < old.length; i += 2) {
                if (old[i + 1] != 0) {
                    put(old[i], old[i + 1]);
                }
            }
        }
        return size - 1;
    }

    /** For names that have no notes. */
    int findOrDefine(Names names, IdentityKey.Pair key, int name) {
        long[] hashes = names.hashes(key);
        int found = find(hashes[2 * name], hashes[2 * name + 1]);
        return found != ABSENT ? found : define(names, hashes, name, 0);
    }

    int size() {
        return size;
    }

    private void put(long hash, long entry) {
        int slot = slot(hash, entry & CHECK);
        slots[slot] = hash;
        slots[slot + 1] = entry;
    }

    private static long check(long low) {
        return (low & CHECK) | Long.MIN_VALUE;
    }

    private int slot(long hash, long check) {
        int mask = slots.length - 2;
        int slot = (int) hash & mask;
        while (slots[slot + 1] != 0 && (slots[slot] != hash || (slots[slot + 1] & CHECK) != check)) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    /** The names defined since the last call, valid until the next definition. */
    Bytes takeDefined() {
        Bytes names = defined.bytes();
        defined.truncate(0);
        return names;
    }

    /** Just after {@link #takeDefined}. */
    void shrink() {
        defined = new Encoder();
    }

    int definedBytes() {
        return defined.size();
    }

    long textBytes() {
        return textBytes;
    }

    /** With room left for the most names that one block can add. */
    boolean isNearlyFull() {
        return size > EventBlock.NUMBER_MASK / 2 || textBytes > 32 << 20;
    }

    void clear() {
        slots = size * 16 < slots.length && slots.length > 16 ? new long[slots.length / 2] : slots;
        Arrays.fill(slots, 0);
        size = 0;
        textBytes = 0;
    }
}
