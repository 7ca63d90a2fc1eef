package dev.switchyard.server.overload;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.server.runtime.CpuMeter;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Reads the {@link Pressure} since its last reading. */
public final class PressureGauge implements Supplier<Pressure> {
    private static final double SATURATED = 0.92;
    /** Neither a job that spins nor another program can push ingest below this share of the cores. */
    private static final double OWN_SHARE = 0.5;
    /** A worker that keeps up is a tick or two behind. */
    private static final long LAGGING_S = 3;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final CpuMeter machine = new CpuMeter();
    private final LongSupplier workersLagS;
    private long readNs = System.nanoTime();
    private long usedNs = system.getProcessCpuTime();

    public PressureGauge(LongSupplier workersLagS) {
        this.workersLagS = workersLagS;
    }

    @Override
    public Pressure get() {
        long passedNs = System.nanoTime() - readNs;
        long spentNs = system.getProcessCpuTime() - usedNs;
        readNs += passedNs;
        usedNs += spentNs;
        if (machine.get().busy() < SATURATED || spentNs < OWN_SHARE * cores * passedNs) {
            return Pressure.NONE;
        }
        return workersLagS.getAsLong() >= LAGGING_S ? Pressure.WORKERS : Pressure.CPU;
    }
}
