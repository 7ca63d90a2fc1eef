package dev.switchyard.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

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
                1, threads, IDLE_S, TimeUnit.SECONDS, new Tasks(priority), factory, Pools::queue);
        pool.prestartCoreThread();
        return pool;
    }

    /** The first thread never ends, so what is queued is always taken. */
    private static void queue(Runnable task, ThreadPoolExecutor pool) {
        if (pool.isShutdown()) {
            throw new RejectedExecutionException("the pool is closed");
        }
        ((Tasks) pool.getQueue()).force(task);
    }

    /** Refuses a task that no idle thread would take at once, which is what makes a pool start another thread. */
    private static final class Tasks extends LinkedBlockingQueue<Runnable> {
        private final AtomicInteger idle = new AtomicInteger();
        private final int priority;

        Tasks(int priority) {
            this.priority = priority;
        }

        @Override
        public synchronized boolean offer(Runnable task) {
            // On Linux a thread can never outrank the one that started it.
            boolean mayStartThread = Thread.currentThread().getPriority() >= priority;
            return (idle.get() > size() || !mayStartThread) && force(task);
        }

        boolean force(Runnable task) {
            return super.offer(task);
        }

        @Override
        public Runnable take() throws InterruptedException {
            idle.incrementAndGet();
            try {
                return super.take();
            } finally {
                idle.decrementAndGet();
            }
        }

        @Override
        public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
            idle.incrementAndGet();
            try {
                return super.poll(timeout, unit);
            } finally {
                idle.decrementAndGet();
            }
        }
    }
}
