package dev.switchyard.server.runtime;

import dev.switchyard.core.control.balance.Rest;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** How busy this machine is, and whether its partitions' leaders keep senders waiting. One thread looks, once a second. */
public final class StrainGauge {
    private static final long PROMPT_MS = 750;

    /** Longer than a failover's backlog lasts on a node that can carry it. */
    private static final int SLOW_AFTER_LOOKS = 3;

    private static final int RECENT_LOOKS = 5;

    private record Look(CpuMeter.Reading cpu, Map<GroupId, Long> intake) {}

    private final Supplier<CpuMeter.Reading> cpu;
    private final Deque<Look> recent =
            new ArrayDeque<>(Collections.nCopies(RECENT_LOOKS, new Look(CpuMeter.Reading.NONE, Map.of())));
    private final Map<Integer, Long> intake = new ConcurrentHashMap<>();
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger prompt = new AtomicInteger();
    private final JudgingTime judging = new JudgingTime(Runtime.getRuntime().availableProcessors());
    private final Rest rest = new Rest();
    private long lookedMs;
    private int slowLooks;
    private volatile Strain strain = new Strain(1, 0, false, false, Map.of());

    public StrainGauge() {
        this(new CpuMeter());
    }

    StrainGauge(Supplier<CpuMeter.Reading> cpu) {
        this.cpu = cpu;
    }

    /** A leader here was given events. */
    public void asked(int log, int bytes) {
        asked.incrementAndGet();
        intake.merge(log, (long) bytes, Long::sum);
    }

    /** It has judged them. Only prompt verdicts are counted, so that a leader which gives none is slow too. */
    public void judged(long tookMs) {
        if (tookMs <= PROMPT_MS) {
            prompt.incrementAndGet();
        }
    }

    public JudgingTime judging() {
        return judging;
    }

    public void look() {
        lookedMs += 1000;
        recent.remove();
        recent.add(new Look(cpu.get(), takeIntake()));
        slowLooks = 2 * prompt.getAndSet(0) < asked.getAndSet(0) ? slowLooks + 1 : 0;
        boolean slow = slowLooks >= SLOW_AFTER_LOOKS;
        if (slow) {
            rest.begin(lookedMs);
        }
        Map<GroupId, Long> perS = new HashMap<>();
        recent.forEach(look -> look.intake.forEach((log, bytes) -> perS.merge(log, bytes / RECENT_LOOKS, Long::sum)));
        strain = new Strain(
                mean(CpuMeter.Reading::busy),
                mean(CpuMeter.Reading::urgent),
                slow,
                rest.lasts(lookedMs),
                perS,
                judging.look());
    }

    public Strain strain() {
        return strain;
    }

    private Map<GroupId, Long> takeIntake() {
        Map<GroupId, Long> taken = new HashMap<>();
        intake.keySet().forEach(log -> taken.put(GroupId.partition(log), intake.remove(log)));
        return taken;
    }

    /** In whole percents. */
    private double mean(ToDoubleFunction<CpuMeter.Reading> share) {
        return Math.round(
                        100 * recent.stream().map(Look::cpu).mapToDouble(share).sum() / RECENT_LOOKS)
                / 100.0;
    }
}
