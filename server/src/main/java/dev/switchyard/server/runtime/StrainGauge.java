package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.Heartbeat.Strain;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;

/** How busy this machine is, and whether its partitions' leaders keep senders waiting. One thread looks, once a second. */
public final class StrainGauge {
    private static final long PROMPT_MS = 750;

    /** Longer than a failover's backlog lasts on a node that can carry it. */
    private static final int SLOW_AFTER_LOOKS = 3;

    private static final int REST_LOOKS = 60;

    private final DoubleSupplier cpuLoad;
    private final double[] recentCpu = {1, 1, 1, 1, 1};
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger prompt = new AtomicInteger();
    private int looks;
    private int slowLooks;
    private int restLooks;
    private volatile Strain strain = new Strain(1, false, false);

    public StrainGauge() {
        this(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad);
    }

    StrainGauge(DoubleSupplier cpuLoad) {
        this.cpuLoad = cpuLoad;
    }

    /** A leader here was given events. */
    public void asked() {
        asked.incrementAndGet();
    }

    /** It has judged them. Only prompt verdicts are counted, so that a leader which gives none is slow too. */
    public void judged(long tookMs) {
        if (tookMs <= PROMPT_MS) {
            prompt.incrementAndGet();
        }
    }

    public void look() {
        recentCpu[looks++ % recentCpu.length] = cpuLoad.getAsDouble();
        slowLooks = 2 * prompt.getAndSet(0) < asked.getAndSet(0) ? slowLooks + 1 : 0;
        boolean slow = slowLooks >= SLOW_AFTER_LOOKS;
        restLooks = slow ? REST_LOOKS : Math.max(0, restLooks - 1);
        strain = new Strain(Arrays.stream(recentCpu).average().orElseThrow(), slow, restLooks > 0);
    }

    public Strain strain() {
        return strain;
    }
}
