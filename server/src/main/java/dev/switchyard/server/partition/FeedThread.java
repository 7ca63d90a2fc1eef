package dev.switchyard.server.partition;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The loop of a feed that reads old events, apart from its log's own. It gives way to all others, and ends once it is idle. */
public final class FeedThread implements Executor {
    private static final int MOST_WAITING = 32;

    private final ThreadPoolExecutor loop;
    private volatile @Nullable Thread own;

    public FeedThread() {
        loop = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("replay-feed", true, Thread.MIN_PRIORITY));
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> {
            own = Thread.currentThread();
            task.run();
        });
    }

    /** Holds a worker's rows back while many wait here. The feed itself is always told to go on, since nothing would wake it. */
    public boolean hasRoom() {
        return Thread.currentThread().equals(own) || loop.getQueue().size() < MOST_WAITING;
    }
}
