package dev.switchyard.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** A growing buffer of varints, little-endian longs and length-prefixed bytes. {@link Decoder} reads them back. */
public final class Encoder {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] array;
    private int size;

    public Encoder() {
        this(64);
    }

    public Encoder(int capacity) {
        array = new byte[capacity];
    }

    public Encoder putByte(int value) {
        reserve(1);
        array[size++] = (byte) value;
        return this;
    }

    public Encoder putBoolean(boolean value) {
        return putByte(value ? 1 : 0);
    }

    public Encoder putFixed(long value) {
        reserve(Long.BYTES);
        LONG.set(array, size, value);
        size += Long.BYTES;
        return this;
    }

    public static void putFixedAt(byte[] array, int offset, long value) {
        LONG.set(array, offset, value);
    }

    /** Appends bytes for the caller to fill in the array that it returns, which has room for a word after them. */
    public byte[] extend(int length) {
        reserve(length + Long.BYTES);
        size += length;
        return array;
    }

    /** The low 3 bytes. */
    public Encoder putMedium(int value) {
        putFixed(value);
        size -= Long.BYTES - 3;
        return this;
    }

    public Encoder putVarint(long value) {
        reserve(10);
        size = putVarintAt(array, size, value);
        return this;
    }

    /** Returns where it ends. */
    public static int putVarintAt(byte[] array, int offset, long value) {
        if (value >>> 7 == 0) {
            array[offset] = (byte) value;
            return offset + 1;
        }
        if (value >>> 14 == 0) {
            array[offset] = (byte) (value | 0x80);
            array[offset + 1] = (byte) (value >>> 7);
            return offset + 2;
        }
        return putLongVarintAt(array, offset, value);
    }

    private static int putLongVarintAt(byte[] array, int offset, long value) {
        int at = offset;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            array[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        array[at] = (byte) rest;
        return at + 1;
    }

    public Encoder putSigned(long value) {
        reserve(10);
        size = putSignedAt(array, size, value);
        return this;
    }

    public static int putSignedAt(byte[] array, int offset, long value) {
        return putVarintAt(array, offset, (value << 1) ^ (value >> 63));
    }

    /** Appends bytes with no length in front. */
    public Encoder putRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, array, size, length);
        size += length;
        return this;
    }

    /** As {@link #putRaw}, but quicker for a short text. */
    public Encoder putWords(byte[] source, int offset, int length) {
        reserve(length + Words.COPY_SLACK);
        Words.copy(source, offset, array, size, length);
        size += length;
        return this;
    }

    public Encoder putRaw(Bytes bytes) {
        return putRaw(bytes.array(), bytes.offset(), bytes.length());
    }

    public Encoder putBytes(byte[] source, int offset, int length) {
        return putLength(length).putRaw(source, offset, length);
    }

    /** A varint that is mostly one byte. */
    public Encoder putLength(int length) {
        return length < 0x80 ? putByte(length) : putVarint(length);
    }

    public Encoder putBytes(Bytes bytes) {
        return putBytes(bytes.array(), bytes.offset(), bytes.length());
    }

    public Encoder putString(String text) {
        return putBytes(Bytes.utf8(text));
    }

    /** Appends text with no length in front, and makes no object if it is ASCII. */
    public Encoder putUtf8(String text) {
        int length = text.length();
        reserve(length);
        int all = 0;
        for (int i = 0; i < length; i++) {
            char letter = text.charAt(i);
            array[size + i] = (byte) letter;
            all |= letter;
        }
        if (all >= 0x80) {
            return putRaw(Bytes.utf8(text));
        }
        size += length;
        return this;
    }

    public <T> Encoder putList(Collection<T> items, Consumer<T> writer) {
        putVarint(items.size());
        items.forEach(writer);
        return this;
    }

    public Encoder putJson(Object value) {
        return putBytes(Json.encode(value));
    }

    public int size() {
        return size;
    }

    /** The backing array, until the next write. */
    public byte[] array() {
        return array;
    }

    /** What was written, without a copy: do not truncate this encoder while the result is in use. */
    public Bytes bytes() {
        return new Bytes(array, 0, size);
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    private void reserve(int more) {
        if (array.length - size < more) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(size, more), array.length * 2));
        }
    }
}
