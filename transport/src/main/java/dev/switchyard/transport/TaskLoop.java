package dev.switchyard.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One daemon thread, whose tasks cannot fail unseen. The JDK's executor would keep an exception to itself, and never run
 * a periodic task again. Here it is logged and counted, and the task goes on being repeated.
 *
 * <p>That is the policy for all of a node but its state machines, whose {@code Loop} stops the process instead.
 */
public final class TaskLoop extends ScheduledThreadPoolExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(TaskLoop.class);
    private static final AtomicLong FAILURES = new AtomicLong();

    /** After shutdown it drops new and delayed tasks, such as the replies to abandoned calls. */
    public TaskLoop(String name) {
        super(1, new DefaultThreadFactory(name, true), new ThreadPoolExecutor.DiscardPolicy());
        setRemoveOnCancelPolicy(true);
        setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** How many tasks have thrown in this process. Each is a bug. */
    public static long failures() {
        return FAILURES.get();
    }

    /** For a task that runs on its caller's thread, which must go on. */
    public static Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (Throwable e) {
                FAILURES.incrementAndGet();
                LOG.error(
                        "A task failed on {}, which goes on",
                        Thread.currentThread().getName(),
                        e);
            }
        };
    }

    /** {@link #execute} comes through here too. */
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return super.schedule(guarded(task), delay, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long first, long delay, TimeUnit unit) {
        return super.scheduleWithFixedDelay(guarded(task), first, delay, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long first, long period, TimeUnit unit) {
        return super.scheduleAtFixedRate(guarded(task), first, period, unit);
    }
}
