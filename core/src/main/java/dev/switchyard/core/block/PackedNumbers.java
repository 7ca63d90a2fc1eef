package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;

/**
 * A stored column of numbers: the least, a width in bits, and each number's distance from the least. Any one is read with
 * one load, which may reach up to eight bytes past the column.
 */
final class PackedNumbers {
    /** So many zero bytes are a column of zeros. */
    static final int BLANK_BYTES = 2;

    /** A wider number could span nine bytes. */
    private static final int WIDEST_PACKED = Long.SIZE - Byte.SIZE;

    private final byte[] array;
    private final long least;
    private final int width;
    private final long mask;
    private final int offset;

    PackedNumbers(Decoder in, int count) {
        array = in.array();
        least = in.getSigned();
        width = in.getByte();
        mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        offset = in.skip(bytes(count, width));
    }

    static void skip(Decoder in, int count) {
        in.getSigned();
        in.skip(bytes(count, in.getByte()));
    }

    /** @param range unsigned */
    static int widthFor(long range) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(range);
        return bits > WIDEST_PACKED ? Long.SIZE : bits;
    }

    static int bytes(int count, int width) {
        return (int) (((long) count * width + Byte.SIZE - 1) / Byte.SIZE);
    }

    long get(int row) {
        int bit = row * width;
        return least + ((Decoder.fixedAt(array, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }

    int getInt(int row) {
        return (int) get(row);
    }

    /** A bit for each of up to 64 rows, set if its number is in the range. */
    long between(int fromRow, int count, long lowest, long highest) {
        long outside = 0;
        for (int row = fromRow + count - 1; row >= fromRow; row--) {
            long number = get(row);
            outside = 2 * outside + (((number - lowest) | (highest - number)) >>> 63);
        }
        return ~outside & (-1L >>> -count);
    }

    boolean isConstant() {
        return width == 0;
    }
}
