package dev.switchyard.protocol;

/** Looks at text eight bytes at a time. For the short strings of an event, that beats the JDK's general routines. */
public final class Words {
    public static final long ONES = 0x0101010101010101L;
    public static final long HIGH_BITS = ONES << 7;

    /** How many bytes {@link #copy} may write past a text. */
    public static final int COPY_SLACK = 4 * Long.BYTES;

    private Words() {}

    /** Eight bytes with the first one lowest, and zeros past the array's end. */
    public static long at(byte[] array, int offset) {
        return offset <= array.length - Long.BYTES ? Decoder.fixedAt(array, offset) : lastBytes(array, offset);
    }

    private static long lastBytes(byte[] array, int offset) {
        long word = 0;
        for (int at = array.length - 1; at >= offset; at--) {
            word = word << Byte.SIZE | (array[at] & 0xFF);
        }
        return word;
    }

    /** Keeps a word's first bytes: none for 0 or less, and all for 8 or more. */
    public static long mask(int bytes) {
        return firstBytes(Math.max(0, Math.min(Long.BYTES, bytes)));
    }

    /** As {@link #mask}, for 0 to 8. */
    public static long firstBytes(int bytes) {
        int half = bytes * (Byte.SIZE / 2);
        return (1L << half << half) - 1; // A shift by 64 would be none.
    }

    /** Sets the high bit of the first byte that equals this one. It may also mark later bytes that do not. */
    public static long mark(long word, char wanted) {
        long zeroed = word ^ (ONES * wanted);
        return (zeroed - ONES) & ~zeroed & HIGH_BITS;
    }

    /** Which byte has the first mark; 8 if none has. */
    public static int first(long marks) {
        return Long.numberOfTrailingZeros(marks) >>> 3;
    }

    /** How many of a word's bytes are digits, before the first that is not. */
    public static int leadingDigits(long word) {
        return first(nonDigits(word));
    }

    /** Sets the high bit of each byte that is no digit. A byte outside ASCII may also mark the one after it. */
    public static long nonDigits(long word) {
        long values = word ^ (ONES * '0');
        return (values | (values + ONES * 0x76)) & HIGH_BITS;
    }

    /** The number that a word's first 1 to 8 bytes spell, which must be digits. */
    public static int number(long word, int digits) {
        long values = (word ^ (ONES * '0')) << (Long.SIZE - digits * Byte.SIZE);
        long pairs = (values * 10 + (values >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (int) (quads * 10_000 + (quads >>> 32));
    }

    /** Copies a text, and up to {@link #COPY_SLACK} bytes after it, for which the target must have room. */
    public static void copy(byte[] from, int offset, byte[] to, int at, int length) {
        if (length > COPY_SLACK || offset > from.length - COPY_SLACK) {
            System.arraycopy(from, offset, to, at, length);
        } else {
            for (int done = 0; done < COPY_SLACK; done += Long.BYTES) { // A constant length needs no branch.
                Encoder.putFixedAt(to, at + done, Decoder.fixedAt(from, offset + done));
            }
        }
    }

    public static boolean isAscii(byte[] array, int offset, int length) {
        long all = 0;
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            all |= Decoder.fixedAt(array, offset + done);
        }
        return ((all | (at(array, offset + done) & mask(length - done))) & HIGH_BITS) == 0;
    }

    public static boolean same(byte[] one, int oneOffset, byte[] other, int otherOffset, int length) {
        return length <= Long.BYTES
                ? ((at(one, oneOffset) ^ at(other, otherOffset)) & firstBytes(length)) == 0
                : sameWords(one, oneOffset, other, otherOffset, length);
    }

    private static boolean sameWords(byte[] one, int oneOffset, byte[] other, int otherOffset, int length) {
        long difference = 0;
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            difference |= Decoder.fixedAt(one, oneOffset + done) ^ Decoder.fixedAt(other, otherOffset + done);
        }
        long last = at(one, oneOffset + done) ^ at(other, otherOffset + done);
        return (difference | (last & mask(length - done))) == 0;
    }

    /** The four bytes that eight lower-case hex digits spell, both with the first lowest; or -1 for any other text. */
    public static long hex(long text) {
        long letters = (text >>> 6) & ONES;
        long digits = ((text & ONES * 0x0F) + letters * 9) & ONES * 0x0F;
        // Only the right characters come back when the digits are spelled again.
        long spelled = digits + ONES * '0' + (((digits + ONES * 6) >>> 4) & ONES) * ('a' - '0' - 10);
        long pairs = (digits << 4 | digits >>> 8) & 0x00FF00FF00FF00FFL;
        long quads = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        return spelled == text ? (quads | quads >>> 16) & 0xFFFFFFFFL : -1;
    }
}
