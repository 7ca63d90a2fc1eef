package dev.switchyard.server.overload;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.server.runtime.CpuMeter;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;

/** Whether the cores have been saturated since it was last asked, and mostly by the node's own work. */
public final class CoreShortage implements BooleanSupplier {
    private static final double SATURATED = 0.92;
    /** Neither a job that spins nor another program can push ingest below this share of the cores. */
    private static final double OWN_SHARE = 0.5;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final CpuMeter machine = new CpuMeter();
    private long readNs = System.nanoTime();
    private long usedNs = system.getProcessCpuTime();

    @Override
    public boolean getAsBoolean() {
        long passedNs = System.nanoTime() - readNs;
        long spentNs = system.getProcessCpuTime() - usedNs;
        readNs += passedNs;
        usedNs += spentNs;
        return spentNs >= OWN_SHARE * cores * passedNs && machine.get().busy() >= SATURATED;
    }
}
