package dev.switchyard.raft.host;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a host's {@link Loading}s. Catching up goes first, since that is what gives a group its third copy back. */
final class Loaders implements AutoCloseable {
    /** At least two, since checking a long history keeps one for minutes. */
    static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors());

    /** A replica that never catches up must not hold the others back for good. */
    private static final int MOST_HELD_TICKS = 30_000 / RatisSettings.TICK_MS;

    private final ExecutorService threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("raft-loader", true));
    private final List<Loading> waiting = new ArrayList<>();
    private int running;
    private int heldTicks;
    private boolean held;
    private volatile boolean busy;

    synchronized void add(Loading loading) {
        if (!loading.isDone() && !loading.awaitsSnapshot()) {
            waiting.add(loading);
            busy = true;
        }
    }

    synchronized void tick(boolean catchingUp) {
        heldTicks = waiting.isEmpty() ? 0 : heldTicks + (catchingUp ? 1 : 0);
        busy = running > 0 || !waiting.isEmpty();
        held = catchingUp && heldTicks < MOST_HELD_TICKS;
        startNext();
    }

    /** Whether this host is still getting over a start. It takes no lock, since every report asks. */
    boolean isBusy() {
        return busy;
    }

    private void startNext() {
        // A group without a leader must not wait for loads that nobody waits for, so it has threads of its own.
        while (running < 2 * THREADS && !threads.isShutdown()) {
            Optional<Loading> next = waiting.stream()
                    .filter(Loading::isUrgent)
                    .findFirst()
                    .or(() -> waiting.stream()
                            .filter(any -> !held && running < THREADS)
                            .findFirst());
            if (next.isEmpty()) {
                return;
            }
            waiting.remove(next.get());
            running++;
            threads.execute(() -> {
                next.get().run();
                finished();
            });
        }
    }

    private synchronized void finished() {
        running--;
        startNext();
    }

    @Override
    public synchronized void close() {
        threads.shutdown();
    }
}
