package dev.switchyard.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for work that would stall a loop or a network thread. A pool grows only while all its threads are busy. */
public final class Pools {
    /** One a core, and 2 to 8 in all. */
    public static final int THREADS =
            Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors()));

    private static final long IDLE_S = 10;

    private Pools() {}

    public static ExecutorService start(String name) {
        return start(name, THREADS, Thread.NORM_PRIORITY);
    }

    public static ExecutorService start(String name, int threads, int priority) {
        ThreadFactory factory = new DefaultThreadFactory(name, true, priority);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                1, threads, IDLE_S, TimeUnit.SECONDS, new HandOff(priority), factory, Pools::queue);
        pool.prestartCoreThread();
        return pool;
    }

    /** The first thread never ends, so what is queued is always taken. */
    private static void queue(Runnable task, ThreadPoolExecutor pool) {
        if (pool.isShutdown()) {
            throw new RejectedExecutionException("the pool is closed");
        }
        pool.getQueue().add(task);
    }

    /** Refuses a task that no idle thread takes at once, which is what makes a pool start another thread. */
    private static final class HandOff extends LinkedTransferQueue<Runnable> {
        private final int priority;

        HandOff(int priority) {
            this.priority = priority;
        }

        @Override
        public boolean offer(Runnable task) {
            // On Linux a thread can never outrank the one that started it.
            boolean mayStartThread = Thread.currentThread().getPriority() >= priority;
            return mayStartThread ? tryTransfer(task) : super.offer(task);
        }
    }
}
