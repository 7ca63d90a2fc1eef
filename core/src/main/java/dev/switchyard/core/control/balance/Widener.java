package dev.switchyard.core.control.balance;

import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses the buckets to spread over more logs, when large tenants make one log much fuller than the mean. */
public final class Widener {
    /** With fewer, most nodes hold most logs anyway. */
    public static final int LEAST_LOGS = 6;

    // As multiples of the mean of all logs.
    private static final double TOO_FULL = 1.6;
    private static final double EVEN_ENOUGH = 1.35;
    private static final double LEAST_SLICE = 0.1;

    private static final double LEAST_GAIN = 0.05;

    private final Partitioner partitioner;
    private final int shards;
    private final long[] events;
    private final int[] widths;
    private final double[] loads;

    private Widener(Partitioner partitioner, int shards, long[] events) {
        this.partitioner = partitioner;
        this.shards = shards;
        this.events = events;
        widths = IntStream.range(0, events.length).map(partitioner.widths()::of).toArray();
        loads = new double[partitioner.logs()];
        IntStream.range(0, events.length).forEach(bucket -> weigh(bucket, 1));
    }

    /**
     * The new widths by bucket; empty if nothing is to change.
     *
     * @param events of each bucket, lately
     * @param leastEvents that a log must have had in that time, to be too full
     */
    public static Map<Integer, Integer> choose(
            Partitioner partitioner, Settings settings, long[] events, long leastEvents) {
        if (partitioner.logs() < LEAST_LOGS) {
            return Map.of();
        }
        Widener widener = new Widener(partitioner, settings.ledgerShards(), events);
        double mean = (double) Arrays.stream(events).sum() / partitioner.logs();
        double before = widener.loads[widener.fullestLog()];
        if (before <= TOO_FULL * mean || before < leastEvents) {
            return Map.of();
        }
        Map<Integer, Integer> wider = widener.evenOut(mean);
        return widener.loads[widener.fullestLog()] <= (1 - LEAST_GAIN) * before ? wider : Map.of();
    }

    /** Again and again, it halves the largest slice of the fullest log. */
    private Map<Integer, Integer> evenOut(double mean) {
        Map<Integer, Integer> wider = new TreeMap<>();
        List<Integer> large = IntStream.range(0, events.length)
                .filter(bucket -> events[bucket] >= LEAST_SLICE * mean)
                .boxed()
                .toList();
        while (true) {
            int log = fullestLog();
            Optional<Integer> largest = large.stream()
                    .filter(bucket -> widths[bucket] < Widths.MAX && widths[bucket] * shards < loads.length)
                    .max(Comparator.comparingDouble(bucket -> slice(bucket, log)))
                    .filter(bucket -> slice(bucket, log) >= LEAST_SLICE * mean);
            if (loads[log] <= EVEN_ENOUGH * mean || largest.isEmpty()) {
                return wider;
            }
            int bucket = largest.get();
            weigh(bucket, -1);
            widths[bucket] *= 2;
            weigh(bucket, 1);
            wider.put(bucket, widths[bucket]);
        }
    }

    private int fullestLog() {
        return IntStream.range(0, loads.length).reduce(0, (one, other) -> loads[other] > loads[one] ? other : one);
    }

    private double slice(int bucket, int log) {
        return places(bucket).filter(place -> place == log).count() * eventsOfAPlace(bucket);
    }

    private void weigh(int bucket, int sign) {
        places(bucket).forEach(log -> loads[log] += sign * eventsOfAPlace(bucket));
    }

    private IntStream places(int bucket) {
        return partitioner.places(bucket, widths[bucket], shards);
    }

    private double eventsOfAPlace(int bucket) {
        return (double) events[bucket] / partitioner.spread() / widths[bucket];
    }
}
