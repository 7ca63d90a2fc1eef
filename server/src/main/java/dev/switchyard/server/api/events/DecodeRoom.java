package dev.switchyard.server.api.events;

import java.util.concurrent.Semaphore;

/**
 * Bounds the memory of the large bodies that are being decoded, which take several times their own size. A body waits
 * its turn, so only threads that may block use it.
 */
final class DecodeRoom {
    /** Up to this size a body takes about a millisecond and needs no turn. */
    static final int SMALL_BYTES = 1024 * 1024;
    /** Its text, its events, and the gateway's copy of those. */
    private static final int COPIES = 3;

    private final int allKib;
    private final Semaphore freeKib;

    /** One body's turn. */
    final class Turn implements AutoCloseable {
        private int kib;

        /** Waits until a body of this size fits, or is the only large one. Call it at most once with a large size. */
        void reserve(int bodyBytes) {
            if (bodyBytes > SMALL_BYTES) {
                kib = Math.min(allKib, COPIES * (bodyBytes >> 10));
                freeKib.acquireUninterruptibly(kib);
            }
        }

        @Override
        public void close() {
            if (kib > 0) {
                freeKib.release(kib);
            }
        }
    }

    DecodeRoom(long bytes) {
        allKib = (int) (bytes >> 10);
        freeKib = new Semaphore(allKib, true);
    }

    Turn turn() {
        return new Turn();
    }

    long takenBytes() {
        return (long) (allKib - freeKib.availablePermits()) << 10;
    }
}
