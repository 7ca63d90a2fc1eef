package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/**
 * A stored column of numbers: the least, a width in bits, and each number's distance from the least. Any one is read with
 * one load, which may reach up to eight bytes past the column.
 */
final class PackedNumbers {
    /** So many zero bytes are a column of zeros. */
    static final int BLANK_BYTES = 2;

    /** Two such numbers and the bits left over from the last byte fit in a word. */
    static final int WIDEST_IN_PAIRS = 28;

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

    /** Writes the first so many numbers of an array. Those of no numbers read as any number of zeros. Returns their width. */
    static int write(Encoder out, int[] numbers, int count) {
        int least = count == 0 ? 0 : numbers[0];
        int most = least;
        // The JDK compares with vectors, and many columns are constant.
        int first = count == 0 ? -1 : Arrays.mismatch(numbers, 0, count - 1, numbers, 1, count);
        for (int row = first < 0 ? count : first; row < count; row++) {
            least = Math.min(least, numbers[row]);
            most = Math.max(most, numbers[row]);
        }
        int width = widthFor((long) most - least);
        if (width > WIDEST_IN_PAIRS) {
            throw new IllegalArgumentException("numbers from " + least + " to " + most + " are too far apart");
        }
        out.putSigned(least).putByte(width);
        if (width > 0) {
            int start = out.size();
            pack(numbers, count, least, width, out.extend(bytes(count, width)), start);
        }
        return width;
    }

    private static void pack(int[] numbers, int count, int least, int width, byte[] into, int start) {
        long word = 0;
        int at = start;
        int bits = 0;
        int row = 1;
        for (; row + 2 < count && 2 * width <= WIDEST_IN_PAIRS; row += 4) {
            int first = (numbers[row - 1] - least) | (numbers[row] - least) << width;
            int second = (numbers[row + 1] - least) | (numbers[row + 2] - least) << width;
            word |= (first | (long) second << (2 * width)) << bits;
            Encoder.putFixedAt(into, at, word);
            bits += 4 * width;
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        for (; row < count; row += 2) {
            word |= ((numbers[row - 1] - least) | (long) (numbers[row] - least) << width) << bits;
            Encoder.putFixedAt(into, at, word);
            bits += 2 * width;
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        Encoder.putFixedAt(into, at, word | (count % 2 == 0 ? 0 : (long) (numbers[count - 1] - least) << bits));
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

    /** The same, and quicker for a column that mostly is constant. */
    int getIntUnlessConstant(int row) {
        return width == 0 ? (int) least : getInt(row);
    }

    /** The first so many, into an array from this place on. */
    void getAll(int[] into, int at, int count) {
        if (width == 0) {
            Arrays.fill(into, at, at + count, (int) least);
            return;
        }
        int base = (int) least;
        int row = 0;
        for (int bit = 0; row + 1 < count && width <= WIDEST_IN_PAIRS; row += 2, bit += 2 * width) {
            long pair = Decoder.fixedAt(array, offset + (bit >>> 3)) >>> (bit & 7);
            into[at + row] = base + (int) (pair & mask);
            into[at + row + 1] = base + (int) (pair >>> width & mask);
        }
        for (; row < count; row++) {
            into[at + row] = getInt(row);
        }
    }

    /** The first so many, each times a unit. */
    void getAll(long[] into, int count, long unit) {
        for (int row = 0; row < count; row++) {
            into[row] = get(row) * unit;
        }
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
