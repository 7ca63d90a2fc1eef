package dev.switchyard.server.archive;

import dev.switchyard.server.runtime.Loop;

/** Guesses how much longer an upload will take. One thread tells it how far that has come, and any may ask. */
final class Pace {
    private final long beganMs = Loop.nowMs();
    private volatile double share;

    void reached(long done, long total) {
        share = (double) done / Math.max(1, total);
    }

    /** 0 until some of it is done. */
    long dueInS() {
        double done = share;
        return done == 0 ? 0 : (long) Math.ceil((Loop.nowMs() - beganMs) * (1 - done) / done / 1000);
    }
}
