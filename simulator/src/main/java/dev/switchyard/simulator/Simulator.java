package dev.switchyard.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** Runs seeds: {@code FIRST_SEED [COUNT [THREADS]]}. A single seed prints what happens in it. */
public final class Simulator {
    static final long TROUBLE_MS = 50_000;

    /** A seed that broke a promise, or made the core throw. */
    record Failure(long seed, RuntimeException cause) {
        @Override
        public String toString() {
            return "seed " + seed + ": " + cause + "\n  replay with: simulator/simulate " + seed;
        }
    }

    private Simulator() {}

    public static void main(String[] args) {
        if (args.length == 0 || args.length > 3 || !Arrays.stream(args).allMatch(arg -> arg.matches("\\d{1,9}"))) {
            System.err.println("usage: simulate FIRST_SEED [COUNT [THREADS]]");
            System.exit(2);
        }
        long first = Long.parseLong(args[0]);
        if (args.length == 1) {
            Simulation simulation = Simulation.of(first, System.out::println).runAndMove(TROUBLE_MS);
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
        List<Failure> failures = run(first, count, threads);
        failures.stream().limit(30).forEach(System.out::println);
        System.out.println(failures.size() + " of " + count + " seeds failed");
        System.exit(failures.isEmpty() ? 0 : 1);
    }

    static List<Failure> run(long first, int count, int threads) {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            List<CompletableFuture<Optional<Failure>>> runs = LongStream.range(first, first + count)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> run(seed), pool))
                    .toList();
            return runs.stream().flatMap(run -> run.join().stream()).toList();
        } finally {
            pool.shutdownNow();
        }
    }

    static Optional<Failure> run(long seed) {
        try {
            Simulation.of(seed, line -> {}).runAndMove(TROUBLE_MS);
            return Optional.empty();
        } catch (RuntimeException e) {
            return Optional.of(new Failure(seed, e));
        }
    }
}
