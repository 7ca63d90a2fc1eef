package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link Encoder} wrote. Running past the end throws {@link MalformedException}. */
public final class Decoder {
    private final byte[] array;
    private final int end;
    private int position;

    public Decoder(Bytes bytes) {
        array = bytes.array();
        position = bytes.offset();
        end = bytes.end();
    }

    /** Reads a format version, and refuses one that this release does not know. */
    public Decoder expectFormat(int version, String what) {
        int found = getByte();
        if (found != version) {
            throw new MalformedException(what + " has format " + found + "; this release reads format " + version);
        }
        return this;
    }

    /** For formats that the same code reads. */
    public Decoder expectFormat(int oldest, int newest, String what) {
        int found = getByte();
        if (found < oldest || found > newest) {
            throw new MalformedException(
                    what + " has format " + found + "; this release reads formats " + oldest + " to " + newest);
        }
        return this;
    }

    public boolean hasMore() {
        return position < end;
    }

    public byte[] array() {
        return array;
    }

    /** To a {@link #position} that it has had. */
    public void moveTo(int earlier) {
        position = earlier;
    }

    public int position() {
        return position;
    }

    public int getByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean getBoolean() {
        return getByte() != 0;
    }

    public long getFixed() {
        return fixedAt(array, skip(Long.BYTES));
    }

    public static long fixedAt(byte[] array, int offset) {
        return (long) Encoder.LONG.get(array, offset);
    }

    /** 3 bytes, unsigned. */
    public int getMedium() {
        return mediumAt(array, skip(3));
    }

    public static int mediumAt(byte[] array, int at) {
        return (array[at] & 0xFF) | (array[at + 1] & 0xFF) << 8 | (array[at + 2] & 0xFF) << 16;
    }

    public long getVarint() {
        int first = getByte();
        return first < 0x80 ? first : getLongVarint(first);
    }

    private long getLongVarint(int first) {
        long value = first & 0x7F;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            int next = getByte();
            value |= (long) (next & 0x7F) << shift;
            if (next == 0) {
                break; // A padded varint would give one identity two spellings.
            }
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a varint is padded or too long");
    }

    public int getInt() {
        long value = getVarint();
        if (value >>> 31 != 0) {
            throw new MalformedException("a length or count is out of range");
        }
        return (int) value;
    }

    public long getSigned() {
        long value = getVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Passes over bytes, and returns where they start in {@link #array()}. */
    public int skip(int length) {
        int start = position;
        if (length > end - start) {
            throw new MalformedException("the data ends early");
        }
        position = start + length;
        return start;
    }

    public Bytes getBytes() {
        int length = getInt();
        return new Bytes(array, skip(length), length);
    }

    public Bytes getRest() {
        int length = end - position;
        return new Bytes(array, skip(length), length);
    }

    public String getString() {
        int length = getInt();
        return new String(array, skip(length), length, UTF_8);
    }

    public <T> List<T> getList(Function<Decoder, T> reader) {
        List<T> items = new ArrayList<>();
        for (int left = getInt(); left > 0; left--) {
            items.add(reader.apply(this));
        }
        return items;
    }

    public <T> T getJson(Class<T> type) {
        return Json.decodeExactly(getBytes(), type);
    }
}
