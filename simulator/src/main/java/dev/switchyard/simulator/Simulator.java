package dev.switchyard.simulator;

import dev.switchyard.simulator.check.InvoicesAreExact;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs seeds: {@code [--lose-cluster] FIRST_SEED [COUNT [THREADS]]}. A single seed prints what happens in it. */
public final class Simulator {
    static final long TROUBLE_MS = 50_000;
    private static final String LOSE = "--lose-cluster";

    private Simulator() {}

    /** What a seed is run as. */
    enum Story {
        /** The cluster may be moved by a backup. */
        USUAL,
        /** It has an archive, and is lost. */
        DISASTERS;

        /** Returns the last cluster. */
        Simulation run(long seed, Consumer<String> trace) {
            return this == USUAL ? Simulation.of(seed, trace).runAndMove(TROUBLE_MS) : Disasters.run(seed, trace);
        }
    }

    public static void main(String[] all) {
        Story story = all.length > 0 && all[0].equals(LOSE) ? Story.DISASTERS : Story.USUAL;
        String[] args = Arrays.copyOfRange(all, story == Story.USUAL ? 0 : 1, all.length);
        if (args.length == 0 || args.length > 3 || !Arrays.stream(args).allMatch(arg -> arg.matches("\\d{1,9}"))) {
            System.err.println("usage: simulate [--lose-cluster] FIRST_SEED [COUNT [THREADS]]");
            System.exit(2);
        }
        long first = Long.parseLong(args[0]);
        if (args.length == 1) {
            Simulation simulation = story.run(first, System.out::println);
            System.out.printf(
                    "passed: %d events accepted, %d invoices checked, %d with levels, digest %016x%n",
                    simulation.referee.events.count(),
                    simulation.referee.invoices.checked(),
                    simulation.referee.invoices.checkedLevels(),
                    simulation.referee.digest());
            return;
        }
        int count = Integer.parseInt(args[1]);
        int threads = args.length == 3
                ? Integer.parseInt(args[2])
                : Runtime.getRuntime().availableProcessors();
        Batch batch = run(story, first, count, threads);
        List<String> problems = batch.problems(story == Story.USUAL ? "" : LOSE + " ");
        problems.stream().limit(30).forEach(System.out::println);
        System.out.println(batch);
        System.exit(problems.isEmpty() ? 0 : 1);
    }

    static Batch run(long first, int count, int threads) {
        return run(Story.USUAL, first, count, threads);
    }

    static Batch run(Story story, long first, int count, int threads) {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            List<CompletableFuture<Batch.Seed>> runs = LongStream.range(first, first + count)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> run(story, seed), pool))
                    .toList();
            return new Batch(runs.stream().map(CompletableFuture::join).toList());
        } finally {
            pool.shutdownNow();
        }
    }

    static Batch.Seed run(long seed) {
        return run(Story.USUAL, seed);
    }

    static Batch.Seed run(Story story, long seed) {
        Duration before = cpuTime();
        try {
            InvoicesAreExact invoices = story.run(seed, line -> {}).referee.invoices;
            return new Batch.Seed(
                    seed,
                    null,
                    invoices.checked(),
                    invoices.checkedLevels(),
                    cpuTime().minus(before));
        } catch (RuntimeException e) {
            return new Batch.Seed(seed, e, 0, 0, cpuTime().minus(before));
        }
    }

    /** Of this thread. */
    static Duration cpuTime() {
        return Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }
}
