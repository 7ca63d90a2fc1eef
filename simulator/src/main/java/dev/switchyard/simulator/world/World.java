package dev.switchyard.simulator.world;

import dev.switchyard.core.control.cluster.Charter;
import java.time.Instant;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Simulated time and chance. Everything runs on the caller's thread, so a seed fixes the whole run. */
public final class World {
    private record Task(long atMs, long order, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
        }
    }

    public final SplittableRandom random;
    public final Scripts scripts = new Scripts();
    public Weather weather = Weather.CALM;
    /** Whether logs and identities are kept, faults are few, and traffic follows the restatements, so that corrections meet often. */
    public boolean dwellsOnCorrections;
    /** Of the next cluster that is founded. It decides the cluster version. */
    public int charterFormat = Charter.FORMAT;

    /** Whether its clusters have an archive. They are then at the newest cluster version, and remember identities for the whole run. */
    public boolean archives;

    /** Null where disks are only modelled, which is quicker. */
    public @Nullable RealFiles files;

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private final Consumer<String> trace;
    private final long startMs;
    private long queueMs;
    private long skippedMs;
    private long scheduled;
    private boolean remembering;

    public World(SplittableRandom random, long startMs, Consumer<String> trace) {
        this.random = random;
        this.startMs = startMs;
        this.trace = trace;
    }

    /** Every node's monotonic clock. */
    public long nowMs() {
        return queueMs + skippedMs;
    }

    /** What a right wall clock shows. */
    public long realMs() {
        return startMs + nowMs();
    }

    public void after(long delayMs, Runnable action) {
        tasks.add(new Task(queueMs + Math.max(0, delayMs), scheduled++, action));
    }

    /** Passes time in which nothing at all runs. */
    public void skip(long spanMs) {
        skippedMs += spanMs;
    }

    /** Runs it as if at that earlier time, and with no notes. It must schedule nothing. */
    public void asOf(long pastMs, Runnable action) {
        long backMs = nowMs() - pastMs;
        skippedMs -= backMs;
        remembering = true;
        action.run();
        remembering = false;
        skippedMs += backMs;
    }

    public void runFor(long spanMs) {
        long untilMs = queueMs + spanMs;
        while (!tasks.isEmpty() && tasks.element().atMs <= untilMs) {
            Task next = tasks.remove();
            queueMs = next.atMs;
            next.action.run();
        }
        queueMs = untilMs;
    }

    /** Returns false if the limit comes first. */
    public boolean runUntil(BooleanSupplier done, long lookEveryMs, long limitMs) {
        for (long leftMs = limitMs; leftMs > 0 && !done.getAsBoolean(); leftMs -= lookEveryMs) {
            runFor(lookEveryMs);
        }
        return done.getAsBoolean();
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Both bounds are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** How long one hop takes: a message, a commit, an apply or a worker's turn. */
    public long hopMs() {
        return chance(weather.stalls()) ? between(100, 4000) : between(1, weather.usualHopMs());
    }

    public void note(String what) {
        if (!remembering) {
            trace.accept(Instant.ofEpochMilli(realMs()) + " " + what);
        }
    }
}
