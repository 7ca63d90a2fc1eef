package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing list of keyed 128-bit hashes of identities. All bits are uniform. */
public final class Fingerprints {

    public static final int BYTES = 2 * Long.BYTES;

    private long[] words = new long[32];
    private int size;

    public void add(long high, long low) {
        if (2 * size == words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        words[2 * size] = high;
        words[2 * size + 1] = low;
        size++;
    }

    public void addAll(Fingerprints more) {
        for (int i = 0; i < more.size; i++) {
            add(more.high(i), more.low(i));
        }
    }

    public int size() {
        return size;
    }

    public long high(int i) {
        return words[2 * i];
    }

    public long low(int i) {
        return words[2 * i + 1];
    }

    /** Empty if it would be longer than that. */
    public Bytes toBytes(int mostBytes) {
        if (size > mostBytes / BYTES) {
            return Bytes.EMPTY;
        }
        byte[] bytes = new byte[size * BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words, 0, 2 * size);
        return Bytes.of(bytes);
    }

    /** Replaces the list with what {@link #toBytes} gave. */
    public void setTo(Bytes bytes) {
        size = bytes.length() / BYTES;
        words = words.length >= 2 * size ? words : new long[4 * size];
        ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length())
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words, 0, 2 * size);
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    public void clear() {
        size = 0;
    }
}
