package dev.switchyard.load;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sums requests' phases by how long the whole request took, since percentiles of single phases would not add up. */
final class PhaseTally {
    private static final int CLASSES_PER_DOUBLING = 16;
    private static final int GENERATOR = Phase.ALL.size();
    private static final int OUTSIDE = GENERATOR + 1;
    private static final int LAST_SHOWN = 5;

    private final long[] counts = new long[32 * CLASSES_PER_DOUBLING];
    private final long[][] sumsUs = new long[counts.length][OUTSIDE + 1];
    private final Map<String, AckTiming> byLastNode = new HashMap<>();
    private long requests;
    private long hedges;

    void add(AckTiming timing, long generatorUs, long tookUs, boolean hedged) {
        int kind = (int) Math.min(counts.length - 1, CLASSES_PER_DOUBLING * Math.log1p((double) tookUs) / Math.log(2));
        requests++;
        hedges += hedged ? 1 : 0;
        counts[kind]++;
        sumsUs[kind][GENERATOR] += generatorUs;
        sumsUs[kind][OUTSIDE] += Math.max(0, tookUs - generatorUs - timing.totalUs());
        AckTiming ofNode = byLastNode.computeIfAbsent(timing.node(), node -> new AckTiming());
        for (Phase phase : Phase.ALL) {
            sumsUs[kind][phase.index()] += timing.us(phase);
            ofNode.add(phase, timing.us(phase));
        }
    }

    Phases phases() {
        return new Phases(requests, hedges, meanMs(0.4, 0.6), meanMs(0.99, 1), last());
    }

    /** Of the requests between two quantiles. A class that lies across one counts in part. */
    private Map<String, Double> meanMs(double from, double to) {
        double[] us = new double[OUTSIDE + 1];
        double before = 0;
        for (int kind = 0; kind < counts.length; before += counts[kind++]) {
            double within = Math.min(to * requests, before + counts[kind]) - Math.max(from * requests, before);
            for (int column = 0; within > 0 && column < us.length; column++) {
                us[column] += sumsUs[kind][column] * within / counts[kind] / ((to - from) * requests);
            }
        }
        Map<String, Double> ms = new LinkedHashMap<>();
        ms.put(Phases.GENERATOR, tenths(us[GENERATOR] / 1000));
        ms.put(Phases.OUTSIDE, tenths(us[OUTSIDE] / 1000));
        IntStream.range(0, GENERATOR)
                .forEach(phase -> ms.put(Phase.ALL.get(phase).label(), tenths(us[phase] / 1000)));
        return ms;
    }

    private List<Phases.Last> last() {
        double allUs = byLastNode.values().stream()
                .mapToLong(sum -> sum.us(Phase.SLOWEST))
                .sum();
        return byLastNode.entrySet().stream()
                .filter(node -> !node.getKey().isEmpty() && node.getValue().us(Phase.SLOWEST) > 0)
                .map(node -> new Phases.Last(
                        node.getKey(),
                        tenths(100 * node.getValue().us(Phase.SLOWEST) / allUs),
                        node.getValue().longestElsewhere().label()))
                .sorted(Comparator.comparingDouble(Phases.Last::percent).reversed())
                .limit(LAST_SHOWN)
                .toList();
    }

    static double tenths(double number) {
        return Math.round(10 * number) / 10.0;
    }
}
