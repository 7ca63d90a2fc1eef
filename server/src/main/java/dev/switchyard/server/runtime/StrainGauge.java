package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;

/** How busy this machine is, and whether its partitions' leaders keep senders waiting. One thread looks, once a second. */
public final class StrainGauge {
    private static final long PROMPT_MS = 750;

    /** Longer than a failover's backlog lasts on a node that can carry it. */
    private static final int SLOW_AFTER_LOOKS = 3;

    /** Senders pay for each try at a node that is still slow, so its rest doubles, until it has been well for a while. */
    private static final int FIRST_REST_LOOKS = 60;

    private static final int MOST_REST_LOOKS = 32 * FIRST_REST_LOOKS;
    private static final int WELL_LOOKS = 300;

    private final DoubleSupplier cpuLoad;
    private final double[] recentCpu = {1, 1, 1, 1, 1};
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger prompt = new AtomicInteger();
    private int looks;
    private int slowLooks;
    private int restLooks = FIRST_REST_LOOKS;
    private long looksSinceSlow = Integer.MAX_VALUE;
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
        double load = cpuLoad.getAsDouble();
        recentCpu[looks++ % recentCpu.length] = load >= 0 ? load : 1; // Negative or NaN if there is no reading.
        slowLooks = 2 * prompt.getAndSet(0) < asked.getAndSet(0) ? slowLooks + 1 : 0;
        boolean slow = slowLooks >= SLOW_AFTER_LOOKS;
        if (slow && looksSinceSlow >= restLooks) {
            restLooks = looksSinceSlow > restLooks + WELL_LOOKS
                    ? FIRST_REST_LOOKS
                    : Math.min(MOST_REST_LOOKS, 2 * restLooks);
        }
        looksSinceSlow = slow ? 0 : looksSinceSlow + 1;
        strain = new Strain(Arrays.stream(recentCpu).average().orElseThrow(), slow, looksSinceSlow < restLooks);
    }

    public Strain strain() {
        return strain;
    }
}
