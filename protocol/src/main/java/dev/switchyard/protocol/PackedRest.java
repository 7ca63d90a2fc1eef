package dev.switchyard.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An event's {@code rest} as a gateway sends it, in the {@link Piece}s that a log stores. The leader only gives those the log's
 * own numbers, and reads no JSON. See journal/packing-at-the-gateway.md.
 *
 * <pre>
 * for each value  2 bytes of its piece's number in the gateway's {@link PieceTable}, 2 of a length, and so many that follow the number
 * padding         nothing, or four zero bytes and any others
 * </pre>
 */
public final class PackedRest {
    public static final int HEAD_BYTES = Integer.BYTES;

    public static final int MAX_VALUE_BYTES = Character.MAX_VALUE;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private PackedRest() {}

    public static int headAt(byte[] array, int at) {
        return (int) INT.get(array, at);
    }

    public static boolean hasValueAt(byte[] array, int at, int restEnd) {
        return at < restEnd && headAt(array, at) != 0;
    }

    /** From one value's head to the next. */
    public static int next(byte[] array, int at) {
        return at + HEAD_BYTES + length(headAt(array, at));
    }

    public static void putHead(byte[] out, int at, int piece, int length) {
        INT.set(out, at, piece | length << Character.SIZE);
    }

    /** {@link PieceTable#NONE} where padding begins. */
    public static int piece(int head) {
        return (char) head;
    }

    public static int length(int head) {
        return head >>> Character.SIZE;
    }

    /**
     * The length to which a packed event is padded. Every limit on memory and on a log's entry counts a run by its length, and
     * the lists keep a refused event unpacked.
     */
    public static int leastEventBytes(int plainBytes) {
        return (2 * plainBytes + 4) / 5;
    }

    public static int mostPlainBytes(int eventBytes) {
        return 5 * eventBytes / 2;
    }
}
