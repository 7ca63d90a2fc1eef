package dev.switchyard.load.generate;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** An open-loop schedule: when events are due never depends on how long earlier ones took. */
public final class Pacer {
    public static final int BURST_S = 3;

    private final Steps steps;
    private final double eventsPerS;
    private final int senders;
    private final double burst;
    private final long startNs = System.nanoTime();
    private final long startMs = System.currentTimeMillis();
    private double elapsedNs;

    /** Rates that come before the lasting one, each for the same time. */
    public record Steps(List<Long> eventsPerS, Duration each) {
        public static final Steps NONE = new Steps(List.of(), Duration.ofSeconds(1));

        public Steps {
            eventsPerS = List.copyOf(eventsPerS);
            Shape.require(eventsPerS.stream().allMatch(rate -> rate > 0), "a step's rate must be positive");
            Shape.require(each.toMillis() > 0, "a step must last some time");
        }

        double rateAt(long elapsedMs, double lastingRate) {
            long step = elapsedMs / each.toMillis();
            return step < eventsPerS.size() ? eventsPerS.get((int) step) : lastingRate;
        }
    }

    /**
     * @param eventsPerS 0 for flat out
     * @param senders how many pacers share the rates
     * @param burst multiplies the rate in the first {@link #BURST_S} seconds of each minute
     */
    public Pacer(Steps steps, double eventsPerS, int senders, double burst) {
        this.steps = steps;
        this.eventsPerS = eventsPerS;
        this.senders = senders;
        this.burst = burst;
    }

    /** Waits until this many more events are due, and returns the {@link System#nanoTime} at which they were. */
    public long await(int events) throws InterruptedException {
        long elapsedMs = (long) (elapsedNs / 1e6);
        double rate = steps.rateAt(elapsedMs, eventsPerS) / senders;
        if (rate == 0) {
            return System.nanoTime();
        }
        boolean bursting = (startMs + elapsedMs) % 60_000 < BURST_S * 1000;
        elapsedNs += events * 1e9 / rate / (bursting ? burst : 1);
        long dueNs = startNs + (long) elapsedNs;
        sleepUntil(dueNs);
        return dueNs;
    }

    /** Unlike {@link Thread#sleep}, it does not round to a millisecond. */
    public static void sleepUntil(long dueNs) throws InterruptedException {
        do {
            LockSupport.parkNanos(dueNs - System.nanoTime());
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        } while (dueNs - System.nanoTime() > 0);
    }
}
