package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The nodes that have started in a busy cluster, and cannot do their share yet. If the next node stopped now, its leaders
 * would go to a cold one or pile up on the few that are warm. So a node counts as caught up only once it has warmed up and
 * has its leaders back. Where the load is light, none of this matters. See journal/rolling-restarts.md.
 */
public final class Returns {
    /** For each node. That is about 25,000 plain events a second, which a cold core can still judge. */
    private static final long BUSY_BYTES_PER_S = 1_000_000;

    /** Nothing that is only for speed may hold an operator up for long. */
    private static final long MOST_MS = 120_000;

    /** Longer than the wait for a calm moment. If it has been given no leader by then, none fits. */
    private static final long MOST_OWED_MS = 20_000;

    /** For a new leader to compile its code and replay, and for a warm-up that has yet to show in a heartbeat. */
    private static final long QUIET_MS = 7_000;

    private static final class Return {
        final long sinceMs;
        long changedMs;
        int logs;

        Return(long nowMs) {
            sinceMs = changedMs = nowMs;
        }
    }

    private final Map<String, Return> returning = new TreeMap<>();
    private final Map<String, Long> processes = new HashMap<>();
    private boolean busy;

    /** Call it before each round. */
    public void look(Roster roster, NodeReports census, long nowMs) {
        long intake = 0;
        int mostLogs = 0;
        for (NodeReports.Heard heard : census.allUp(nowMs)) {
            String node = heard.beat().member().name();
            Long before = processes.put(node, heard.beat().process());
            // A new leader of control has seen no process before.
            if (before == null
                    ? isCold(roster, census, node, nowMs)
                    : before != heard.beat().process()) {
                returning.put(node, new Return(nowMs));
            }
            intake += census.intakeOf(node, nowMs);
            mostLogs = Math.max(mostLogs, census.logsLedBy(node, nowMs));
        }
        processes.keySet().retainAll(roster.seats().keySet());
        busy = intake >= BUSY_BYTES_PER_S * roster.seats().size();
        for (String node : Set.copyOf(returning.keySet())) {
            if (isOver(node, roster, census, mostLogs, nowMs)) {
                returning.remove(node);
            }
        }
    }

    private boolean isOver(String node, Roster roster, NodeReports census, int mostLogs, long nowMs) {
        Return known = returning.getOrDefault(node, new Return(nowMs));
        int logs = census.logsLedBy(node, nowMs);
        if (isCold(roster, census, node, nowMs) || logs > known.logs) {
            known.changedMs = nowMs;
        }
        known.logs = logs;
        long quietMs = nowMs - known.changedMs;
        return nowMs - known.sinceMs >= MOST_MS || quietMs >= (logs + 1 < mostLogs ? MOST_OWED_MS : QUIET_MS);
    }

    private static boolean isCold(Roster roster, NodeReports census, String node, long nowMs) {
        return !census.allCurrent(roster, node, nowMs) || !census.isWarm(node, nowMs);
    }

    /** Also of a process that has started since the last round. */
    public boolean isReturning(String node, NodeReports census, long nowMs) {
        NodeReports.Heard heard = census.up(node, nowMs);
        if (heard == null || !busy) {
            return false;
        }
        long process = heard.beat().process();
        return returning.containsKey(node) || processes.getOrDefault(node, process) != process;
    }

    /** Whether senders would notice a node that leads far more than the others. */
    boolean isBusy() {
        return busy;
    }
}
