package dev.switchyard.cli.load;

import dev.switchyard.load.Figures;
import dev.switchyard.load.Phases;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ack p99 of each span of a load. One p99 of the whole load would hide how often senders had a bad time. */
final class Spans {
    /** A line of {@code --spans}. */
    record Span(
            Instant end,
            boolean choosing,
            Figures figures,
            @Nullable Phases phases) {}

    /** @param over those whose p99 passed the bound, or that had no ack at all */
    record Summary(int count, int over, long boundMs, double medianP99Ms, double ninetiethP99Ms, double worstP99Ms) {}

    private final List<Double> p99sMs = new ArrayList<>();
    private int silent;

    synchronized void add(Figures span) {
        Figures.Latency ack = span.ack();
        if (ack == null) {
            silent++;
        } else {
            p99sMs.add(ack.p99Ms());
        }
    }

    /** Null if no span had an ack. */
    synchronized @Nullable Summary summary(long boundMs) {
        List<Double> sorted = p99sMs.stream().sorted().toList();
        int over = silent + (int) sorted.stream().filter(ms -> ms > boundMs).count();
        return sorted.isEmpty()
                ? null
                : new Summary(sorted.size() + silent, over, boundMs, at(sorted, 0.5), at(sorted, 0.9), at(sorted, 1));
    }

    /** The least value that this share of them do not pass. */
    static double at(List<Double> sorted, double share) {
        return sorted.get(Math.max(0, (int) Math.ceil(share * sorted.size()) - 1));
    }
}
