package dev.switchyard.storage;

import dev.switchyard.core.spill.Page;
import dev.switchyard.protocol.Window;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys of sealed history. They are big-endian, so that byte order is number order. */
final class SealedKeys {
    static final char HEADER = 'H';
    static final char ADJUSTMENT = 'A';
    static final byte[] FORMAT = {'F'};
    static final byte[] AFTER_POSITIONS = {'P' + 1};

    private static final int WINDOW_BYTES = 1 + 2 * Long.BYTES;

    private SealedKeys() {}

    /** Headers lie apart from rows, so that a month of them fits in a few cached blocks. */
    static byte[] header(Window window) {
        return windowKey(HEADER, window, 0).array();
    }

    static byte[] block(Window window, int bucket) {
        return windowKey('B', window, Integer.BYTES).putInt(bucket).array();
    }

    /** Present if the window's pages are in {@link LargeWindows}. */
    static byte[] large(Window window) {
        return windowKey('L', window, 0).array();
    }

    static byte[] page(Window window, Page page, int number) {
        return page.sorted()
                ? sortedPage(window, page.bucket(), page.lastMark(), number)
                : block(window, page.bucket());
    }

    /** For a bucket of several pages. Their numbers rise. */
    static byte[] sortedPage(Window window, int bucket, byte[] mark, int number) {
        return windowKey('B', window, 2 * Integer.BYTES + Page.MARK_BYTES)
                .putInt(bucket)
                .put(mark)
                .putInt(number)
                .array();
    }

    static int bucketOf(byte[] key) {
        return ByteBuffer.wrap(key).getInt(WINDOW_BYTES);
    }

    static boolean isSortedPage(byte[] key) {
        return key.length > WINDOW_BYTES + Integer.BYTES;
    }

    static int numberOf(byte[] sortedPage) {
        return ByteBuffer.wrap(sortedPage).getInt(sortedPage.length - Integer.BYTES);
    }

    /** The least key that is above this one. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static byte[] position(long position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) 'P')
                .putLong(ordered(position))
                .array();
    }

    static byte[] adjustment(byte[] key) {
        return ByteBuffer.allocate(1 + key.length)
                .put((byte) ADJUSTMENT)
                .put(key)
                .array();
    }

    static byte[] adjustmentOf(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length);
    }

    static Window windowOf(byte[] key) {
        ByteBuffer in = ByteBuffer.wrap(key).position(1);
        return new Window(in.getLong(), ordered(in.getLong()));
    }

    private static ByteBuffer windowKey(char kind, Window window, int moreBytes) {
        return ByteBuffer.allocate(WINDOW_BYTES + moreBytes)
                .put((byte) kind)
                .putLong(window.sizeS())
                .putLong(ordered(window.startS()));
    }

    private static long ordered(long signed) {
        return signed ^ Long.MIN_VALUE;
    }
}
