package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.nio.ByteBuffer;

/** The keys under which adjustments are stored: a letter, then numbers in an order that their bytes keep. */
public final class AdjustmentKeys {
    static final byte[] NEWEST = key('N');
    static final byte[] FINDING = key('F');
    public static final byte[] HEADS = key('V');
    public static final byte[] ORDERS = key('Q');
    public static final byte[] FLAWS = key('G');
    public static final byte[] CONFIRMED_LEVELS = key('X');
    public static final byte[] REQUESTS = key('O');
    public static final byte[] DRAFTS = key('H');
    public static final byte[] ENDED_DRAFTS = key('J');
    public static final byte[] PUBLICATION = key('M');
    public static final byte[] LATE_STARTS = key('l');
    public static final byte[] WORK = key('w');
    public static final byte[] SPARED = key('K');
    public static final byte[] RECOMPUTE_MARKS = key('A');
    public static final byte[] DECLARED_DISKS = key('d');

    // Release 0.4 wrote the first three, and the last says that they are converted.
    public static final byte[] OLDER_STALE = key('D');
    public static final byte[] OLDER_RUNS = key('L');
    public static final byte[] OLDER_UNFINISHED = key('U');
    public static final byte[] CONVERTED = key('I');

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

    /** Holds one of the {@link Folds}. */
    static byte[] fold(Window window, int bucket, long firstPosition) {
        return key('f', window.sizeS(), bucket, window.startS(), firstPosition);
    }

    /** Holds an {@linkplain AdjustmentBlock#empty empty block}. */
    static byte[] dropped(Window window, int bucket) {
        return key('E', window.sizeS(), window.startS(), bucket);
    }

    /** Holds a {@link Leeway}. */
    static byte[] leeway(Window window, int bucket) {
        return key('Y', window.sizeS(), window.startS(), bucket);
    }

    /** Holds a page of what a guard's base made of a sealed window. */
    public static byte[] baseRows(Window window, int bucket, int page) {
        return key('Z', window.sizeS(), window.startS(), bucket, page);
    }

    /** Holds a slice of a draft's adjustments. */
    public static byte[] drafted(long draft, int slice) {
        return key('T', draft, slice);
    }

    /** Holds a page that some long work keeps. */
    public static byte[] ofWork(long work, int shelf, int page) {
        return key('x', work, shelf, page);
    }

    /** Comes before the spans that release 0.4 restated from that time on. */
    public static byte[] olderSpan(long fromS) {
        return key('R', fromS);
    }

    private static byte[] key(char kind, long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put((byte) kind);
        for (long number : numbers) {
            key.putLong(number ^ Long.MIN_VALUE);
        }
        return key.array();
    }

    public static Bytes value(long number) {
        return new Encoder().putVarint(number).bytes();
    }

    /** 0 if nothing is stored. */
    public static long number(Bytes value) {
        return value.isEmpty() ? 0 : new Decoder(value).getVarint();
    }
}
