package dev.switchyard.server.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** The arrays that runs arrive in, newest first. New ones would be most of a leader's garbage. Any thread may call it. */
final class RequestArrays {
    private static final int LEAST_BYTES = 16 << 10;
    private static final int MOST_SPARES = 32;

    private final long mostSpareBytes;
    private final Deque<byte[]> spares = new ArrayDeque<>();
    private long spareBytes;

    RequestArrays(long mostSpareBytes) {
        this.mostSpareBytes = mostSpareBytes;
    }

    /** At most twice as long, since no limit counts the excess. It may hold what an earlier request left. */
    byte[] take(int bytes) {
        if (bytes < LEAST_BYTES) {
            return new byte[bytes];
        }
        synchronized (this) {
            for (Iterator<byte[]> each = spares.iterator(); each.hasNext(); ) {
                byte[] spare = each.next();
                if (spare.length >= bytes && spare.length / 2 <= bytes) {
                    each.remove();
                    spareBytes -= spare.length;
                    return spare;
                }
            }
        }
        return new byte[bytes + bytes / 8];
    }

    synchronized void give(byte[] unused) {
        if (unused.length >= LEAST_BYTES) {
            spares.push(unused);
            spareBytes += unused.length;
        }
        while (spares.size() > MOST_SPARES || spareBytes > mostSpareBytes) {
            spareBytes -= spares.removeLast().length;
        }
    }
}
