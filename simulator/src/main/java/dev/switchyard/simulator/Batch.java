package dev.switchyard.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What some seeds came to. */
record Batch(List<Seed> seeds) {
    /** Fewer may check little by chance. */
    private static final int ENOUGH_SEEDS = 200;

    // On average, and under half of what is usual.
    private static final int LEAST_INVOICES_A_SEED = 30;
    private static final int LEAST_WITH_LEVELS_A_SEED = 5;

    /** A slow seed has often been a read without a bound. Unlike wall time, this does not depend on what else the machine does. */
    private static final Duration MOST_CPU_A_SEED = Duration.ofSeconds(30);

    /** For {@link #ENOUGH_SEEDS}: what three cores do in the five minutes that any other test has. */
    private static final Duration MOST_CPU = Duration.ofMinutes(15);

    /**
     * @param failure a broken promise, or what the core threw
     * @param invoices how many were checked
     * @param withLevels how many had levels, none of them in doubt
     */
    record Seed(long number, @Nullable RuntimeException failure, int invoices, int withLevels, Duration cpu) {
        boolean failed() {
            return failure != null || cpu.compareTo(MOST_CPU_A_SEED) > 0;
        }

        @Override
        public String toString() {
            return "seed " + number + ": " + (failure != null ? failure : cpu.toSeconds() + " s of CPU");
        }
    }

    /** An invoice that is refused or in doubt goes unchecked, so without a floor a system that refuses all would pass. */
    List<String> problems() {
        return problems("");
    }

    /** @param options with which a seed is replayed */
    List<String> problems(String options) {
        List<String> problems = new ArrayList<>();
        if (seeds.size() >= ENOUGH_SEEDS
                && (invoices() < LEAST_INVOICES_A_SEED * seeds.size()
                        || withLevels() < LEAST_WITH_LEVELS_A_SEED * seeds.size())) {
            problems.add("too few invoices were checked: " + this);
        }
        Duration mostCpu =
                MOST_CPU.multipliedBy(Math.max(seeds.size(), ENOUGH_SEEDS)).dividedBy(ENOUGH_SEEDS);
        if (cpu().compareTo(mostCpu) > 0) {
            problems.add("together they may take only " + mostCpu.toSeconds() + " s of CPU: " + this);
        }
        seeds.stream()
                .filter(Seed::failed)
                .forEach(seed -> problems.add(seed + "\n  replay with: simulator/simulate " + options + seed.number));
        return problems;
    }

    private Duration cpu() {
        return seeds.stream().map(Seed::cpu).reduce(Duration.ZERO, Duration::plus);
    }

    private int invoices() {
        return seeds.stream().mapToInt(Seed::invoices).sum();
    }

    private int withLevels() {
        return seeds.stream().mapToInt(Seed::withLevels).sum();
    }

    @Override
    public String toString() {
        return "%d of %d seeds failed; %d invoices checked, %d with levels; %d s of CPU%s"
                .formatted(
                        seeds.stream().filter(Seed::failed).count(),
                        seeds.size(),
                        invoices(),
                        withLevels(),
                        cpu().toSeconds(),
                        seeds.stream()
                                .filter(seed -> seed.failure == null)
                                .max(Comparator.comparing(Seed::cpu))
                                .map(seed -> "; the slowest is " + seed)
                                .orElse(""));
    }
}
