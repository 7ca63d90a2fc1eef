package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How much of its cores this process has used itself, in the last few seconds. Neighbours and stolen time do not count. */
public final class OwnCpu {
    private static final double NEWEST_SHARE = 0.3;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();
    private long usedNs = system.getProcessCpuTime();
    private long lookedNs = System.nanoTime();
    private double share = 1;

    /** One thread calls it, once a second. */
    public double look() {
        long nowUsedNs = system.getProcessCpuTime();
        long nowNs = System.nanoTime();
        share += NEWEST_SHARE * ((double) (nowUsedNs - usedNs) / Math.max(1, nowNs - lookedNs) / cores - share);
        usedNs = nowUsedNs;
        lookedNs = nowNs;
        return share;
    }
}
