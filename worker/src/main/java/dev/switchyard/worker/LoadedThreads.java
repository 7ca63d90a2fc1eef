package dev.switchyard.worker;

import dev.switchyard.core.worker.JobThreads;
import dev.switchyard.job.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on the caller's thread, and on more only while that one has little time to spare: each further thread costs
 * wake-ups, and commits the same series again.
 */
final class LoadedThreads implements JobThreads {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final double MORE_ABOVE = 0.7;
    private static final double FEWER_BELOW = 0.25;

    private static final Executor HELPERS = Executors.newCachedThreadPool(task -> new Thread(task, "job-helper"));

    private final Supplier<Job> jobs;
    private final int maxParts;
    private final LongSupplier clockNanos;
    private int parts = 1;
    private long sinceNanos;
    private long busyNanos;

    LoadedThreads(Supplier<Job> jobs, int maxParts, LongSupplier clockNanos) {
        this.jobs = jobs;
        this.maxParts = maxParts;
        this.clockNanos = clockNanos;
        sinceNanos = clockNanos.getAsLong();
    }

    @Override
    public int parts() {
        long elapsedNanos = clockNanos.getAsLong() - sinceNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            if (busyNanos > MORE_ABOVE * elapsedNanos) {
                parts = Math.min(maxParts, 2 * parts);
            } else if (busyNanos < FEWER_BELOW * elapsedNanos) {
                parts = Math.max(1, parts / 2);
            }
            sinceNanos += elapsedNanos;
            busyNanos = 0;
        }
        return parts;
    }

    @Override
    public Job newJob() {
        return jobs.get();
    }

    @Override
    public void runAll(List<Runnable> all) {
        long startNanos = clockNanos.getAsLong();
        List<CompletableFuture<@Nullable Throwable>> others = new ArrayList<>();
        for (Runnable part : all.subList(1, all.size())) {
            others.add(CompletableFuture.supplyAsync(() -> failureOf(part), HELPERS));
        }
        Throwable first = failureOf(all.get(0));
        for (CompletableFuture<@Nullable Throwable> other : others) {
            Throwable failure = other.join();
            first = first == null ? failure : first;
        }
        busyNanos += clockNanos.getAsLong() - startNanos;
        if (first != null) {
            LoadedThreads.<RuntimeException>rethrow(first);
        }
    }

    private static @Nullable Throwable failureOf(Runnable part) {
        try {
            part.run();
            return null;
        } catch (Throwable e) {
            WorkerMain.freeReserveOn(e);
            return e;
        }
    }

    /** As it is, since a job in another language may throw a checked exception, and its author is shown it. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void rethrow(Throwable failure) throws T {
        throw (T) failure;
    }
}
