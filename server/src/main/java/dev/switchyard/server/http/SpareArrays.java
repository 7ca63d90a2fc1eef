package dev.switchyard.server.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** One thread's arrays for bodies, newest first, so that a body lands in memory that is in the core's cache. */
final class SpareArrays {
    private static final int KEPT_OF_A_SIZE = 4;
    private static final ThreadLocal<SpareArrays> OF_THREAD = ThreadLocal.withInitial(SpareArrays::new);

    /** By the power of two that is their length. */
    private final List<Deque<byte[]>> spares = Stream.<Deque<byte[]>>generate(ArrayDeque::new)
            .limit(power(Route.LENT_BODY_BYTES) + 1)
            .toList();

    private SpareArrays() {}

    /** How long an array for so many bytes is. */
    static int lengthFor(int bytes) {
        return 1 << power(bytes);
    }

    /** It may hold what an earlier body left. */
    static byte[] take(int bytes) {
        byte[] spare = OF_THREAD.get().spares.get(power(bytes)).poll();
        return spare == null ? new byte[lengthFor(bytes)] : spare;
    }

    static void give(byte[] taken) {
        Deque<byte[]> kept = OF_THREAD.get().spares.get(power(taken.length));
        if (kept.size() < KEPT_OF_A_SIZE) {
            kept.push(taken);
        }
    }

    private static int power(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    }
}
