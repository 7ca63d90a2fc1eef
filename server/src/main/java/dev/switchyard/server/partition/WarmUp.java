package dev.switchyard.server.partition;

import dev.switchyard.core.partition.Rehearsal;
import dev.switchyard.server.runtime.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Runs one {@link Rehearsal} in a process's life, unless it leads a partition first. */
public final class WarmUp {
    /** The optimizing compiler takes a method with a loop after 600 calls. */
    private static final int RUNS = 800;

    /** Leaves the loop to its partitions for most of the time. */
    private static final long PAUSE_MS = 5;

    private final AtomicBoolean due = new AtomicBoolean(true);
    private volatile boolean running;
    private final List<BooleanSupplier> others = new CopyOnWriteArrayList<>();

    /** The node also counts as warming up while this holds. */
    public void include(BooleanSupplier otherPart) {
        others.add(otherPart);
    }

    boolean isDue() {
        return due.get();
    }

    public boolean isRunning() {
        return running || others.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    /** Real events do it better. */
    void cancel() {
        due.set(false);
        running = false;
    }

    /** @param open whether the rehearsal's replica still is; it is asked on the loop */
    void start(Rehearsal rehearsal, Loop loop, BooleanSupplier open) {
        if (due.getAndSet(false)) {
            running = true;
            next(rehearsal, loop, open, RUNS);
        }
    }

    private void next(Rehearsal rehearsal, Loop loop, BooleanSupplier open, int left) {
        loop.after(PAUSE_MS, () -> {
            if (running && left > 0 && open.getAsBoolean()) {
                rehearsal.judge();
                next(rehearsal, loop, open, left - 1);
            } else {
                running = false;
            }
        });
    }
}
