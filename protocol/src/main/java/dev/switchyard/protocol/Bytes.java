package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A slice of an array. Whoever hands one over never writes to it again, so the receiver may keep it. */
public record Bytes(byte[] array, int offset, int length) {
    public static final Bytes EMPTY = of(new byte[0]);

    public static Bytes of(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    public static Bytes utf8(String text) {
        return of(text.getBytes(UTF_8));
    }

    public int end() {
        return offset + length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public byte[] copy() {
        return Arrays.copyOfRange(array, offset, end());
    }
}
