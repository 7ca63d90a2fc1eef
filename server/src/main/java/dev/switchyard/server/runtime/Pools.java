package dev.switchyard.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Threads for work that would stall a loop or a network thread. */
public final class Pools {
    private static final int THREADS =
            Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors()));

    private Pools() {}

    /** One daemon thread a core, and 2 to 8 in all. */
    public static ExecutorService start(String name) {
        return Executors.newFixedThreadPool(THREADS, new DefaultThreadFactory(name, true));
    }

    /** As {@link #startForReads(String, int)}, with as many threads as {@link #start}. */
    public static ExecutorService startForReads(String name) {
        return startForReads(name, THREADS);
    }

    /** For what no ack and no window's close waits for. On a busy core, these threads give way to the others. */
    public static ExecutorService startForReads(String name, int threads) {
        return Executors.newFixedThreadPool(threads, new DefaultThreadFactory(name, true, Thread.MIN_PRIORITY));
    }
}
