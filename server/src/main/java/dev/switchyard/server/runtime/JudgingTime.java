package dev.switchyard.server.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One thread judges a log's events. This sees when that stays busy on a machine that has the cores for more logs. */
public final class JudgingTime {
    /** Applying takes more of the same thread, and a round's events then wait for most of a beat. */
    private static final long BUSY_NS_PER_S = 550_000_000;
    /** Logs never merge, so this outlasts a burst and a cold start. */
    private static final int BUSY_LOOKS = 20;
    /** The rest of the work for a busy log takes about so many. */
    private static final int CORES_PER_LOG = 6;
    /** More would no longer get an entry on every beat. */
    private static final int MOST_LOGS = 4;

    private final int fittingLogs;
    private final Map<Integer, Long> spentNs = new ConcurrentHashMap<>();
    private int busyLooks;

    JudgingTime(int cores) {
        fittingLogs = Math.min(MOST_LOGS, cores / CORES_PER_LOG);
    }

    public void time(int log, Runnable judging) {
        long beganNs = System.nanoTime();
        judging.run();
        add(log, System.nanoTime() - beganNs);
    }

    void add(int log, long ns) {
        spentNs.merge(log, ns, Long::sum);
    }

    /** Call it once a second. Returns how many logs this node asks to lead, or 0. */
    int look() {
        boolean busy = spentNs.values().stream().anyMatch(ns -> ns > BUSY_NS_PER_S);
        spentNs.clear();
        busyLooks = busy ? Math.min(BUSY_LOOKS, busyLooks + 1) : Math.max(0, busyLooks - 2);
        return busyLooks == BUSY_LOOKS ? fittingLogs : 0;
    }
}
