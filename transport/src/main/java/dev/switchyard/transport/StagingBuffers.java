package dev.switchyard.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A few buffers outside the heap, each lent for one write. The last one back goes out first, since it is in a cache. */
final class StagingBuffers {
    private static final int MOST = 8;

    private final int bytes;
    private final Deque<ByteBuffer> spares = new ArrayDeque<>();
    private int made;

    StagingBuffers(int bytes) {
        this.bytes = bytes;
    }

    /** An empty one; null if all are out. */
    synchronized @Nullable ByteBuffer take() {
        if (spares.isEmpty() && made < MOST) {
            made++;
            return ByteBuffer.allocateDirect(bytes);
        }
        return spares.poll();
    }

    synchronized void give(ByteBuffer used) {
        spares.push(used.clear());
    }
}
