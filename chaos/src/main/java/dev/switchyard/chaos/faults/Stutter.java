package dev.switchyard.chaos.faults;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Stops a node and its workers for a part of each second, until it is closed. */
final class Stutter implements AutoCloseable {
    private static final long STOPPED_MS = 200;
    private static final long RUNNING_MS = 800;

    private final CompletableFuture<Void> ended;
    private volatile boolean over;

    Stutter(Machines machines, String node) {
        ended = CompletableFuture.runAsync(
                () -> {
                    while (!over) {
                        signalAndWait(machines, node, "STOP", STOPPED_MS);
                        signalAndWait(machines, node, "CONT", RUNNING_MS);
                    }
                },
                task -> new Thread(task, "stutter").start());
    }

    private static void signalAndWait(Machines machines, String node, String signal, long waitMs) {
        machines.signal(node, signal);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(waitMs));
    }

    @Override
    public void close() {
        over = true;
        ended.join();
    }
}
