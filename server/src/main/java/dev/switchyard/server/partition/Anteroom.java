package dev.switchyard.server.partition;

import dev.switchyard.server.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds runs of events that reach an elected leader before it can judge. A sender that was turned away would pause, and
 * then try a single run before it sent its backlog. It lives on the partition's loop.
 */
final class Anteroom {
    private final Loop loop;
    private final long mostWaitMs;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private @Nullable ScheduledFuture<?> timer;

    Anteroom(Loop loop, long mostWaitMs) {
        this.loop = loop;
        this.mostWaitMs = mostWaitMs;
    }

    /** Runs it after those before it, and if it is early, not before {@link #open} or the end of the wait. */
    void enter(Runnable submission, boolean early) {
        if (waiting.isEmpty() && !early) {
            submission.run();
            return;
        }
        if (waiting.isEmpty()) {
            timer = loop.after(mostWaitMs, this::open);
        }
        waiting.add(submission);
    }

    void open() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
            loop.execute(this::runAll);
        }
    }

    /** All in one task: on a busy loop, one for each task would never catch up with new arrivals. */
    private void runAll() {
        while (!waiting.isEmpty()) {
            waiting.remove().run();
        }
    }
}
