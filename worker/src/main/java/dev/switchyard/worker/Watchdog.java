package dev.switchyard.worker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Looks at a worker's threads once a second. It counts looks and not time, so that a paused machine is not taken for a job that hangs. */
final class Watchdog implements Runnable {
    static final int HANG_AFTER_S = 10;
    /** As long as the node allows the first one. */
    static final int CONFIGURE_S = 60;

    private static final int BUSY_OVER_S = 5;

    private final List<Runner> runners;
    private final Consumer<Runner> onHang;
    private final LongConsumer onBeat;
    /** For each of the last looks: its time, and how long each thread had been busy by then. */
    private final long[] lookedAtNanos = new long[BUSY_OVER_S];

    private final Map<Runner, long[]> busyNanos = new HashMap<>();

    /** @param onBeat hears after each look how busy the busiest thread is, in thousandths */
    Watchdog(List<Runner> runners, Consumer<Runner> onHang, LongConsumer onBeat) {
        this.runners = runners;
        this.onHang = onHang;
        this.onBeat = onBeat;
        Arrays.fill(lookedAtNanos, System.nanoTime() - BUSY_OVER_S * 1_000_000_000L);
    }

    @Override
    public void run() {
        for (int oldest = 0; ; oldest = (oldest + 1) % BUSY_OVER_S) {
            try {
                Thread.sleep(1000);
            } catch (InterruptedException e) {
                throw new IllegalStateException("one of the job's threads interrupted the worker's", e);
            }
            look(oldest);
        }
    }

    static boolean isHung(Runner runner) {
        boolean wasConfiguring = runner.isConfiguring();
        return runner.look() >= (wasConfiguring ? CONFIGURE_S : HANG_AFTER_S);
    }

    private void look(int oldest) {
        long nowNanos = System.nanoTime();
        long most = 0;
        for (Runner runner : runners) {
            long[] before = busyNanos.computeIfAbsent(runner, added -> new long[BUSY_OVER_S]);
            if (isHung(runner)) {
                onHang.accept(runner);
            }
            long busy = runner.busyNanos();
            most = Math.max(most, busy - before[oldest]);
            before[oldest] = busy;
        }
        onBeat.accept(Math.min(1000, 1000 * most / (nowNanos - lookedAtNanos[oldest])));
        lookedAtNanos[oldest] = nowNanos;
    }
}
