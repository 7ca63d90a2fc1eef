package dev.switchyard.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for work that would stall a loop or a network thread. */
public final class Pools {
    /** One a core, and 2 to 8 in all. */
    public static final int THREADS =
            Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors()));

    private Pools() {}

    public static ExecutorService start(String name) {
        return start(name, THREADS, Thread.NORM_PRIORITY);
    }

    /** Starts them all now, since on Linux a thread can never outrank the one that started it. */
    public static ExecutorService start(String name, int threads, int priority) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true, priority));
        pool.prestartAllCoreThreads();
        return pool;
    }
}
