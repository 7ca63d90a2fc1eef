package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * Defines one kind of name for a block that stands alone. For each name it has one guess at its number, and a name that it misses
 * is merely defined again. So no choice of names makes it slow, and its guesses never need to be cleared.
 */
final class DistinctNames {
    private static final int MOST_SLOTS = 1 << 14;
    private static final int SHORT_WORDS = 4;
    private static final int SHORT_BYTES = SHORT_WORDS * Long.BYTES;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** For each length of a short name, what to keep of each word. */
    private static final long[] MASKS = new long[SHORT_WORDS * (SHORT_BYTES + 1)];

    static {
        Arrays.setAll(MASKS, i -> Words.mask(i / SHORT_WORDS - i % SHORT_WORDS * Long.BYTES));
    }

    private char[] guesses = new char[16];
    private byte[] text = {};
    private int[] starts = {0};
    private int size;

    /** Replaces so many numbers of those names, from this place on, with its own. */
    void renumber(Names names, int[] numbers, int from, int count) {
        makeRoom(count);
        byte[] array = names.array();
        for (int i = from; i < from + count; i++) {
            numbers[i] = find(array, names.offset(numbers[i]), names.length(numbers[i]));
        }
    }

    int number(byte[] array, int offset, int length) {
        makeRoom(1);
        return find(array, offset, length);
    }

    private int find(byte[] array, int offset, int length) {
        return length <= SHORT_BYTES && offset <= array.length - SHORT_BYTES
                ? numberShort(array, offset, length)
                : numberAny(array, offset, length);
    }

    private void makeRoom(int names) {
        if (starts.length < size + names + 1) {
            starts = Arrays.copyOf(starts, 2 * size + names + 1);
        }
        if (guesses.length < Math.min(MOST_SLOTS, 2 * (size + names))) {
            guesses = new char[Math.min(MOST_SLOTS, Integer.highestOneBit(8 * (size + names)))];
        }
    }

    private byte[] roomForText(int bytes) {
        if (text.length - starts[size] < bytes) {
            text = Arrays.copyOf(text, 2 * starts[size] + bytes);
        }
        return text;
    }

    /** Whether a name is new is a toss-up, so nothing branches on it: each is written, and kept only if it differs from its guess. */
    private int numberShort(byte[] array, int offset, int length) {
        long first = Decoder.fixedAt(array, offset) & MASKS[SHORT_WORDS * length];
        long second = Decoder.fixedAt(array, offset + Long.BYTES) & MASKS[SHORT_WORDS * length + 1];
        long third = Decoder.fixedAt(array, offset + 2 * Long.BYTES) & MASKS[SHORT_WORDS * length + 2];
        long fourth = Decoder.fixedAt(array, offset + 3 * Long.BYTES) & MASKS[SHORT_WORDS * length + 3];
        long mixed = first + Long.rotateLeft(second, 17) + Long.rotateLeft(third, 35) + Long.rotateLeft(fourth, 53);
        int slot = slotOf((mixed ^ mixed >>> 29) * ODD);
        byte[] all = roomForText(SHORT_BYTES);
        int next = size;
        int end = starts[next];
        int guess = Math.min(guesses[slot], next);
        int other = starts[guess];
        // A name begins with its length, or is two that do, so one that begins with another's bytes is that name.
        long difference = ((Decoder.fixedAt(all, other) & MASKS[SHORT_WORDS * length]) ^ first)
                | ((Decoder.fixedAt(all, other + Long.BYTES) & MASKS[SHORT_WORDS * length + 1]) ^ second)
                | ((Decoder.fixedAt(all, other + 2 * Long.BYTES) & MASKS[SHORT_WORDS * length + 2]) ^ third)
                | ((Decoder.fixedAt(all, other + 3 * Long.BYTES) & MASKS[SHORT_WORDS * length + 3]) ^ fourth)
                | (next - 1 - guess) >>> 31;
        int isNew = (int) ((difference | -difference) >>> 63);
        Encoder.putFixedAt(all, end, first);
        Encoder.putFixedAt(all, end + Long.BYTES, second);
        Encoder.putFixedAt(all, end + 2 * Long.BYTES, third);
        Encoder.putFixedAt(all, end + 3 * Long.BYTES, fourth);
        starts[next + 1] = end + length;
        size = next + isNew;
        int number = guess + ((next - guess) & -isNew);
        guesses[slot] = (char) number;
        return number;
    }

    private int numberAny(byte[] array, int offset, int length) {
        int slot = slotOf(Partitioner.idHash(array, offset, length));
        int guess = guesses[slot];
        if (guess < size
                && starts[guess + 1] - starts[guess] == length
                && Words.same(text, starts[guess], array, offset, length)) {
            return guess;
        }
        Words.copy(array, offset, roomForText(length + Words.COPY_SLACK), starts[size], length);
        starts[size + 1] = starts[size] + length;
        guesses[slot] = (char) size;
        return size++;
    }

    private int slotOf(long hash) {
        return (int) (hash >>> -Character.SIZE) & (guesses.length - 1);
    }

    int bytes() {
        return starts[size];
    }

    int size() {
        return size;
    }

    /** The names end to end. It goes on for two words after them. */
    byte[] text() {
        return roomForText(2 * Long.BYTES);
    }

    int offset(int number) {
        return starts[number];
    }

    int length(int number) {
        return starts[number + 1] - starts[number];
    }

    void clear() {
        size = 0;
    }
}
