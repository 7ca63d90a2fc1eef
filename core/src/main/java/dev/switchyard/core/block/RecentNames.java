package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Words;

/**
 * Numbers one kind of name in a run of rows. For each it has one guess at an earlier row with the same, and a name that it
 * misses is merely defined again. So no choice of names makes it slow, and it never needs to be cleared.
 */
final class RecentNames {
    private static final int SLOT_BITS = 12;
    private static final int SHORT_BYTES = 3 * Long.BYTES;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final char[] guesses = new char[1 << SLOT_BITS];

    /** By number, the row that defines the name. */
    private int[] firstRows = {};

    /** Defines the names that were {@linkplain Names#note noted}, and gives each row its number. Whether one is new is a toss-up, so nothing branches on it. */
    void number(byte[] array, int rows, Names names, int[] into) {
        int[] bounds = names.noted();
        firstRows = firstRows.length >= rows ? firstRows : new int[2 * rows];
        int next = 0;
        for (int row = 0; row < rows; row++) {
            int earlier =
                    lengthOf(bounds, row) <= SHORT_BYTES ? findShort(array, bounds, row) : findLong(array, bounds, row);
            into[row] = next;
            into[row] = into[earlier];
            firstRows[next] = row;
            next += (row - 1 - earlier) >>> 31;
        }
        for (int name = 0; name < next; name++) {
            names.add(array, bounds[2 * firstRows[name]], lengthOf(bounds, firstRows[name]));
        }
    }

    /**
     * Returns an earlier row with the same name, or this one. It reads three words that may overlap, and that for a very short name
     * begin in the row's head.
     */
    private int findShort(byte[] array, int[] bounds, int row) {
        int length = lengthOf(bounds, row);
        int last = length - Long.BYTES;
        int first = Math.min(0, last);
        int middle = (first + last) >> 1;
        long mask = -1L << (-first * Byte.SIZE);
        int at = bounds[2 * row];
        long firstWord = Decoder.fixedAt(array, at + first);
        long middleWord = Decoder.fixedAt(array, at + middle);
        long lastWord = Decoder.fixedAt(array, at + last);
        long mixed = (firstWord & mask) + Long.rotateLeft(middleWord & mask, 21) + Long.rotateLeft(lastWord & mask, 43);
        int slot = (int) (((mixed ^ mixed >>> 32) * ODD) >>> -SLOT_BITS);
        int guess = Math.min(guesses[slot], row);
        guesses[slot] = (char) row;
        int other = bounds[2 * guess];
        long difference = (Decoder.fixedAt(array, other + first) ^ firstWord)
                | (Decoder.fixedAt(array, other + middle) ^ middleWord)
                | (Decoder.fixedAt(array, other + last) ^ lastWord);
        difference = (difference & mask) | (lengthOf(bounds, guess) ^ length);
        return guess + ((row - guess) & (int) ((difference | -difference) >> 63));
    }

    private int findLong(byte[] array, int[] bounds, int row) {
        int slot = (int) (Partitioner.idHash(array, bounds[2 * row], lengthOf(bounds, row)) >>> -SLOT_BITS);
        int guess = Math.min(guesses[slot], row);
        guesses[slot] = (char) row;
        return lengthOf(bounds, guess) == lengthOf(bounds, row)
                        && Words.same(array, bounds[2 * guess], array, bounds[2 * row], lengthOf(bounds, row))
                ? guess
                : row;
    }

    private static int lengthOf(int[] bounds, int row) {
        return bounds[2 * row + 1] - bounds[2 * row];
    }
}
