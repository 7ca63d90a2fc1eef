package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.HashMap;
import java.util.Map;

/**
 * Foretells how busy a node would be with more work. The unit of work is leading an average log. What a unit costs a node
 * comes from its own reading of its CPU, so a slow machine, a noisy neighbour and a costly job all count without being known.
 */
final class Workload {
    /** Measured, in journal/leaders-follow-load.md. */
    private static final double HOLDING = 0.4;

    private static final double SERVING_SENDERS = 1.8;

    /** At these sizes the leader of each of the ledger's shards, and control's, have twice a node's share of leading to do. */
    private static final int NODES_FOR_LEDGER = 48;

    private static final int NODES_FOR_CONTROL = 200;

    private final NodeReports census;
    private final LoadHistory history;
    private final long nowMs;
    private final int nodes;
    private final int ledgers;
    private final double logsPerNode;
    private final boolean idle;
    private final Map<GroupId, Double> sizes = new HashMap<>();
    private final Map<String, Double> work = new HashMap<>();
    private final Map<String, Double> added = new HashMap<>();

    Workload(
            Roster roster,
            NodeReports census,
            LoadHistory history,
            Map<GroupId, NodeReports.Lead> leaders,
            long nowMs) {
        this.census = census;
        this.history = history;
        this.nowMs = nowMs;
        nodes = roster.seats().size();
        long logs = roster.placement().keySet().stream()
                .filter(GroupId::isPartition)
                .count();
        ledgers = (int) Math.max(1, roster.placement().size() - logs - 2);
        logsPerNode = (double) logs / nodes;
        leaders.forEach((group, lead) -> sizes.put(
                group, (double) census.strain(lead.node(), nowMs).intake().getOrDefault(group, 0L)));
        double meanIntake = sizes.values().stream().mapToDouble(each -> each).sum() / logs;
        idle = meanIntake == 0;
        // Part of a log's cost is for each entry, however few events it has.
        sizes.replaceAll((group, intake) -> idle ? 1 : 0.25 + 0.75 * intake / meanIntake);
        roster.placement()
                .forEach((group, holders) -> holders.forEach(node -> work.merge(node, holding(group), Double::sum)));
        leaders.forEach((group, lead) -> work.merge(lead.node(), leading(group), Double::sum));
    }

    /** Whether no log is being sent events. */
    boolean isIdle() {
        return idle;
    }

    double logsPerNode() {
        return logsPerNode;
    }

    /** What a group's leader does beyond its followers. */
    double leading(GroupId group) {
        if (group.isPartition()) {
            return sizes.getOrDefault(group, 1.0);
        }
        return group.equals(GroupId.CONTROL) ? 2 * growing(NODES_FOR_CONTROL) : holding(group);
    }

    /** The ledger's followers add up every row too. */
    double holding(GroupId group) {
        if (group.isPartition()) {
            return HOLDING * leading(group);
        }
        return group.equals(GroupId.CONTROL) ? 0 : growing(NODES_FOR_LEDGER * ledgers);
    }

    /** The busy share of a node's machine with this much more work, and with what this round has given it. It may pass 1. */
    double cpuWith(String node, double more) {
        double measured = work.getOrDefault(node, 0.0) + SERVING_SENDERS * logsPerNode;
        double cpu = census.strain(node, nowMs).cpu();
        // While senders wait for some other node, a busy one looks idle for a moment.
        return (idle ? cpu : Math.max(cpu, history.lastingCpu(node, nowMs)))
                * (1 + (added.getOrDefault(node, 0.0) + more) / measured);
    }

    void move(String from, String to, double amount) {
        added.merge(from, -amount, Double::sum);
        added.merge(to, amount, Double::sum);
    }

    private double growing(int fullAtNodes) {
        return logsPerNode * Math.min(nodes, fullAtNodes) / fullAtNodes;
    }
}
