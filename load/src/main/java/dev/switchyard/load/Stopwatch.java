package dev.switchyard.load;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.load.generate.Batch;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Measures a load from when it is started. Several may run at once. */
public final class Stopwatch {
    private final long startNs = System.nanoTime();
    private final Histogram ackUs = new Histogram(3);
    private final Histogram sendDelayUs = new Histogram(3);
    private final Histogram finalUs = new Histogram(3);
    private final Histogram tenantReadUs = new Histogram(3);
    private final Histogram fullReadUs = new Histogram(3);
    private final Consumer<Stopwatch> onStop;
    private @Nullable PhaseTally phases;
    private long lastAckNs = startNs;
    private long longestGapNs;
    private long events;

    Stopwatch(Consumer<Stopwatch> onStop) {
        this.onStop = onStop;
    }

    public synchronized Figures stop() {
        onStop.accept(this);
        long nowNs = System.nanoTime();
        double seconds = (nowNs - startNs) / 1e9;
        return new Figures(
                Math.round(seconds * 100) / 100.0,
                events,
                Math.round(events / seconds),
                latency(ackUs),
                latency(sendDelayUs),
                Math.max(longestGapNs, nowNs - lastAckNs) / 1_000_000,
                latency(finalUs),
                latency(tenantReadUs),
                latency(fullReadUs));
    }

    /** Null unless some request over HTTP was answered. */
    public synchronized @Nullable Phases phases() {
        return phases == null ? null : phases.phases();
    }

    synchronized void acked(Batch batch, int accepted, long dueNs) {
        long nowNs = System.nanoTime();
        AckTiming timing = batch.timing;
        long tookUs = ((timing == null ? nowNs : batch.ackedNs) - dueNs) / 1000;
        long delayUs = Math.max(0, batch.sentNs - dueNs) / 1000;
        ackUs.recordValueWithCount(tookUs, batch.size);
        sendDelayUs.recordValueWithCount(delayUs, batch.size);
        if (timing != null) {
            phases = phases == null ? new PhaseTally() : phases;
            phases.add(timing, delayUs, tookUs, batch.hedged);
        }
        longestGapNs = Math.max(longestGapNs, nowNs - lastAckNs);
        lastAckNs = nowNs;
        events += accepted;
    }

    synchronized void turnedFinal(long afterMs) {
        finalUs.recordValue(Math.max(0, afterMs) * 1000);
    }

    synchronized void read(boolean allRows, long tookNs) {
        (allRows ? fullReadUs : tenantReadUs).recordValue(tookNs / 1000);
    }

    private static Figures.@Nullable Latency latency(Histogram us) {
        return us.getTotalCount() == 0
                ? null
                : new Figures.Latency(us.getTotalCount(), ms(us, 50), ms(us, 99), ms(us, 99.9), ms(us, 100));
    }

    private static double ms(Histogram us, double percentile) {
        return Math.round(us.getValueAtPercentile(percentile) / 100.0) / 10.0;
    }
}
