package dev.switchyard.transport;

import java.util.concurrent.ScheduledExecutorService;

/** Threads that each own some state, and the clock that they share. */
public final class Loops {
    private static final long ORIGIN_NANOS = System.nanoTime();

    private Loops() {}

    public static ScheduledExecutorService start(String name) {
        return new TaskLoop(name);
    }

    /** Monotonic, and never negative. */
    public static long nowMs() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
    }
}
