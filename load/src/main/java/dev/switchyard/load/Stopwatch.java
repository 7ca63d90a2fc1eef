package dev.switchyard.load;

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

    synchronized void acked(int size, int accepted, long dueNs, long sentNs) {
        long nowNs = System.nanoTime();
        ackUs.recordValueWithCount((nowNs - dueNs) / 1000, size);
        sendDelayUs.recordValueWithCount(Math.max(0, sentNs - dueNs) / 1000, size);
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
