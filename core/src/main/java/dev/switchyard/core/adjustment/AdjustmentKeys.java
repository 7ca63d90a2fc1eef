package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.nio.ByteBuffer;

/** The keys under which adjustments are stored: a letter, then numbers in an order that their bytes keep. */
final class AdjustmentKeys {
    static final byte[] NEWEST = key('N');
    static final byte[] FINDING = key('F');
    static final byte[] RESTATERS = key('V');
    static final byte[] OLDER_RESTATERS = key('I');
    static final byte[] INHERITED_RESTATERS = key('H');
    static final byte[] HANDED_OVER = key('J');
    static final byte[] STALE = key('D');
    static final byte[] RUNS = key('L');
    static final byte[] BEGUN = key('O');
    static final byte[] UNFINISHED = key('U');
    static final byte[] LOST = key('G');
    static final byte[] FAILED_MENDS = key('M');

    private AdjustmentKeys() {}

    /** Holds a {@link BackfillCursor}. */
    static byte[] cursor(int partition) {
        return key('C', partition);
    }

    /** Holds a slice until the last of its list arrives. */
    static byte[] staged(int partition, long attempt, int number) {
        return key('S', partition, attempt, number);
    }

    /** Holds a block. The other two hold its last position. */
    static byte[] block(long lastPosition) {
        return key('P', lastPosition);
    }

    static byte[] inBucket(int bucket, long lastPosition) {
        return key('B', bucket, lastPosition);
    }

    static byte[] inWindow(Window window, int bucket, long lastPosition) {
        return key('W', window.sizeS(), bucket, window.startS(), lastPosition);
    }

    /** Holds an {@linkplain AdjustmentBlock#empty empty block}. */
    static byte[] dropped(Window window, int bucket) {
        return key('E', window.sizeS(), window.startS(), bucket);
    }

    /** Holds a {@link RestatedSpan}. */
    static byte[] restated(long fromS, long untilS) {
        return key('R', fromS, untilS);
    }

    private static byte[] key(char kind, long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put((byte) kind);
        for (long number : numbers) {
            key.putLong(number ^ Long.MIN_VALUE);
        }
        return key.array();
    }

    static Bytes value(long number) {
        return new Encoder().putVarint(number).bytes();
    }

    /** 0 if nothing is stored. */
    static long number(Bytes value) {
        return value.isEmpty() ? 0 : new Decoder(value).getVarint();
    }
}
