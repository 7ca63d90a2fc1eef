package dev.switchyard.storage;

import dev.switchyard.protocol.Window;
import java.nio.ByteBuffer;

/** The keys of sealed history. They are big-endian, so that byte order is number order. */
final class SealedKeys {
    static final byte[] FORMAT = {'F'};
    static final byte[] AFTER_POSITIONS = {'P' + 1};

    private SealedKeys() {}

    /** Headers lie apart from rows, so that a month of them fits in a few cached blocks. */
    static byte[] header(Window window) {
        return windowKey('H', window, 0).array();
    }

    static byte[] block(Window window, int bucket) {
        return windowKey('B', window, Integer.BYTES).putInt(bucket).array();
    }

    static byte[] position(long position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) 'P')
                .putLong(ordered(position))
                .array();
    }

    static byte[] adjustment(byte[] key) {
        return ByteBuffer.allocate(1 + key.length).put((byte) 'A').put(key).array();
    }

    private static ByteBuffer windowKey(char kind, Window window, int moreBytes) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES + moreBytes)
                .put((byte) kind)
                .putLong(window.sizeS())
                .putLong(ordered(window.startS()));
    }

    private static long ordered(long signed) {
        return signed ^ Long.MIN_VALUE;
    }
}
