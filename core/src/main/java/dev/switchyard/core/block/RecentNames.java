package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * Numbers one kind of name in a run of rows. For each it has one guess at an earlier row with the same, and a name that it
 * misses is merely defined again. So no choice of names makes it slow, and it never needs to be cleared.
 */
final class RecentNames {
    private static final int SLOT_BITS = 12;
    private static final int SHORT_BYTES = 3 * Long.BYTES;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final char[] guesses = new char[1 << SLOT_BITS];

    // By row.
    private int[] offsets = {};
    private int[] lengths = {};

    /** By number, the row that defines the name. */
    private int[] firstRows = {};

    void note(int row, int offset, int length) {
        if (row == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * row + 1);
            lengths = Arrays.copyOf(lengths, offsets.length);
            firstRows = new int[offsets.length];
        }
        offsets[row] = offset;
        lengths[row] = length;
    }

    /** Defines the names that were noted, and gives each row its number. Whether one is new is a toss-up, so nothing branches on it. */
    void number(byte[] array, int rows, Names names, int[] into) {
        int next = 0;
        for (int row = 0; row < rows; row++) {
            int earlier = lengths[row] <= SHORT_BYTES ? findShort(array, row) : findLong(array, row);
            into[row] = next;
            into[row] = into[earlier];
            firstRows[next] = row;
            next += (row - 1 - earlier) >>> 31;
        }
        for (int name = 0; name < next; name++) {
            names.add(array, offsets[firstRows[name]], lengths[firstRows[name]]);
        }
    }

    /**
     * Returns an earlier row with the same name, or this one. It reads three words that may overlap, and that for a very short name
     * begin in the row's head.
     */
    private int findShort(byte[] array, int row) {
        int length = lengths[row];
        int last = length - Long.BYTES;
        int first = Math.min(0, last);
        int middle = (first + last) >> 1;
        long mask = -1L << (-first * Byte.SIZE);
        int at = offsets[row];
        long firstWord = Decoder.fixedAt(array, at + first);
        long middleWord = Decoder.fixedAt(array, at + middle);
        long lastWord = Decoder.fixedAt(array, at + last);
        long mixed = (firstWord & mask) + Long.rotateLeft(middleWord & mask, 21) + Long.rotateLeft(lastWord & mask, 43);
        int slot = (int) (((mixed ^ mixed >>> 32) * ODD) >>> -SLOT_BITS);
        int guess = Math.min(guesses[slot], row);
        guesses[slot] = (char) row;
        int other = offsets[guess];
        long difference = (Decoder.fixedAt(array, other + first) ^ firstWord)
                | (Decoder.fixedAt(array, other + middle) ^ middleWord)
                | (Decoder.fixedAt(array, other + last) ^ lastWord);
        difference = (difference & mask) | (lengths[guess] ^ length);
        return guess + ((row - guess) & (int) ((difference | -difference) >> 63));
    }

    private int findLong(byte[] array, int row) {
        int slot = (int) (Partitioner.idHash(array, offsets[row], lengths[row]) >>> -SLOT_BITS);
        int guess = Math.min(guesses[slot], row);
        guesses[slot] = (char) row;
        return lengths[guess] == lengths[row] && Words.same(array, offsets[guess], array, offsets[row], lengths[row])
                ? guess
                : row;
    }
}
