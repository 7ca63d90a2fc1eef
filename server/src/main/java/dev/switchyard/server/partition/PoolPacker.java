package dev.switchyard.server.partition;

import dev.switchyard.core.block.Packer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Packs one log's events on a pool. Its leader does what is left when it cuts an entry, and so never waits for a thread to wake. */
final class PoolPacker implements Packer {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean called = new AtomicBoolean();

    PoolPacker(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void start(Runnable task) {
        tasks.add(task);
        if (called.compareAndSet(false, true)) {
            pool.execute(() -> {
                finish();
                called.set(false); // A task that has just slipped in is left to the next call.
            });
        }
    }

    @Override
    public synchronized void finish() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }
}
