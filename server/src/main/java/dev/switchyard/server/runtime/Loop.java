package dev.switchyard.server.runtime;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.DiskRoom;
import dev.switchyard.transport.Loops;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of some state, one at a time and in order. A task that throws stops the process: a state machine that is half changed could
 * give a wrong answer, while a restart only costs time.
 */
public final class Loop implements Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);

    private final ScheduledExecutorService executor;
    /** Held while a task runs, on the loop's thread or a borrowed one. */
    private final ReentrantLock turn = new ReentrantLock();

    private final AtomicInteger queued = new AtomicInteger();

    private final @Nullable Consumer<RuntimeException> onDamage;

    public Loop(String name) {
        this(name, null);
    }

    /** @param onDamage takes a task's failure on a damaged file or a full disk, in its turn, and must put the state out of use */
    public Loop(String name, @Nullable Consumer<RuntimeException> onDamage) {
        this.onDamage = onDamage;
        executor = Loops.start(name);
    }

    /** A monotonic clock. */
    public static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public void execute(Runnable task) {
        queued.incrementAndGet();
        executor.execute(guarded(() -> {
            queued.decrementAndGet();
            task.run();
        }));
    }

    public ScheduledFuture<?> after(long delayMs, Runnable task) {
        return executor.schedule(guarded(task), delayMs, TimeUnit.MILLISECONDS);
    }

    public ScheduledFuture<?> every(long delayMs, Runnable task) {
        return executor.scheduleWithFixedDelay(guarded(task), 0, delayMs, TimeUnit.MILLISECONDS);
    }

    /**
     * As {@link #await}, but if the loop is idle the caller takes its turn, which saves waking two threads. Called from one of
     * the loop's own tasks, it is a part of that task.
     */
    public void awaitOnEitherThread(Runnable task) {
        if (turn.isHeldByCurrentThread()) {
            guarded(task).run();
        } else if (!runIfIdle(task)) {
            await(task::run);
        }
    }

    /** As {@link #execute}, for a short task, but if the loop is idle the caller takes its turn. It never waits. */
    public void executeHereIfIdle(Runnable task) {
        if (!tryHere(task)) {
            execute(task);
        }
    }

    /** Runs a short task on the caller's thread if the loop is idle, and returns whether it has. */
    public boolean tryHere(Runnable task) {
        return !turn.isHeldByCurrentThread() && runIfIdle(task);
    }

    private boolean runIfIdle(Runnable task) {
        if (queued.get() > 0 || !turn.tryLock()) {
            return false;
        }
        try {
            guarded(task).run();
        } finally {
            turn.unlock();
        }
        return true;
    }

    /** Work that may use the disk. */
    @FunctionalInterface
    public interface Work {
        void run() throws IOException;
    }

    /** Runs the work on the loop and waits for it, which is how a log's replay is held to the loop's pace. */
    public void await(Work work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        execute(() -> {
            try {
                work.run();
            } catch (IOException e) {
                done.completeExceptionally(e);
            } catch (RuntimeException e) {
                takeDamage(e);
            }
            done.complete(null);
        });
        try {
            done.join();
        } catch (CompletionException e) {
            throw new UncheckedIOException((IOException) Objects.requireNonNull(e.getCause()));
        }
    }

    /** Throws any other failure again. */
    private void takeDamage(RuntimeException failure) {
        if (onDamage == null || !(DamageException.isDamage(failure) || DiskRoom.ranOut(failure))) {
            throw failure;
        }
        onDamage.accept(failure);
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            turn.lock();
            try {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    takeDamage(e);
                }
            } catch (Throwable e) {
                if (!executor.isShutdown()) {
                    LOG.error("Stopping this node, because it cannot trust its own state", e);
                    Runtime.getRuntime().halt(1);
                }
            } finally {
                turn.unlock();
            }
        };
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
