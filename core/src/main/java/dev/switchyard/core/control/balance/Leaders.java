package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Who leads what, as one round changes it, and the ways in which a node could lead one log less. */
final class Leaders {
    /** A search runs on the thread that ticks. */
    private static final int NODES_IN_A_SEARCH = 48;
    /** With so many logs for each node, one more hardly shows, so a whole one makes way for control or the ledger. */
    private static final int SMALL_LOGS = 10;

    record Handover(GroupId group, String from, String to) {}

    /** Whether a node could take that much more work. It is negative for one that passes on more than it gets. */
    @FunctionalInterface
    interface Room {
        boolean test(String node, double work);
    }

    private final Roster roster;
    private final NodeReports census;
    private final Workload workload;
    private final long nowMs;
    private final Map<String, List<GroupId>> movable = new TreeMap<>();
    private final Map<String, Double> counts = new HashMap<>();

    Leaders(Roster roster, NodeReports census, Map<GroupId, NodeReports.Lead> leaders, Workload workload, long nowMs) {
        this.roster = roster;
        this.census = census;
        this.workload = workload;
        this.nowMs = nowMs;
        new TreeMap<>(leaders).forEach((group, lead) -> {
            counts.merge(lead.node(), weight(group), Double::sum);
            if (!group.isPartition()) {
                roster.nodesOf(group).forEach(node -> counts.merge(node, workload.holding(group), Double::sum));
            }
            if (!roster.moves().containsKey(group)) {
                movable.computeIfAbsent(lead.node(), node -> new ArrayList<>()).add(group);
            }
        });
    }

    Set<String> nodes() {
        return movable.keySet();
    }

    /** Those that it leads, and that are not being moved. */
    List<GroupId> groupsOf(String node) {
        return List.copyOf(movable.getOrDefault(node, List.of()));
    }

    /** The logs that a node leads. Control and the ledger count as some where nodes or logs are many. */
    int count(String node) {
        return (int) (counts.getOrDefault(node, 0.0) + 1e-6);
    }

    /** The groups that it led before this round, less those that it has given. */
    int kept(String node) {
        return movable.getOrDefault(node, List.of()).size();
    }

    /** A group's handovers to the followers that could lead it now. */
    List<Handover> handovers(GroupId group, String from) {
        return roster.nodesOf(group).stream()
                .filter(node -> !node.equals(from) && census.current(group, node, nowMs))
                .filter(node -> ReplicaBalancer.takesWork(roster, census, node, nowMs))
                .filter(node -> !census.cannotStartWorkers(node, nowMs))
                .map(node -> new Handover(group, from, node))
                .toList();
    }

    /**
     * The fewest handovers by which a node leads one log less, and one of {@code takers} one more; empty if there are none.
     * A log has only two followers, so with a log for each node the taker is often not among them. Nodes on the way take
     * one log and pass on another.
     */
    List<Handover> chain(String from, Predicate<String> takers, Room room) {
        Set<String> seen = new HashSet<>(Set.of(from));
        Deque<List<Handover>> open = new ArrayDeque<>(List.of(List.of()));
        while (!open.isEmpty() && seen.size() < NODES_IN_A_SEARCH) {
            List<Handover> chain = open.remove();
            for (Handover next : continuations(from, chain, room)) {
                List<Handover> longer = new ArrayList<>(chain);
                longer.add(next);
                if (chain.stream().noneMatch(earlier -> earlier.from.equals(next.to))
                        && takers.test(next.to)
                        && room.test(next.to, workload.leading(next.group))) {
                    return longer;
                }
                if (seen.add(next.to)) {
                    open.add(longer);
                }
            }
        }
        return List.of();
    }

    void apply(Handover handover) {
        movable.getOrDefault(handover.from, new ArrayList<>()).remove(handover.group);
        counts.merge(handover.from, -weight(handover.group), Double::sum);
        counts.merge(handover.to, weight(handover.group), Double::sum);
        workload.move(handover.from, handover.to, workload.leading(handover.group));
    }

    /** Those that leave their takers least busy come first. */
    private List<Handover> continuations(String from, List<Handover> chain, Room room) {
        Handover last = chain.isEmpty() ? null : chain.get(chain.size() - 1);
        String node = last == null ? from : last.to;
        return groupsOf(node).stream()
                .filter(GroupId::isPartition)
                .filter(group ->
                        last == null || room.test(node, workload.leading(last.group) - workload.leading(group)))
                .flatMap(group -> handovers(group, node).stream())
                .sorted(Comparator.<Handover>comparingDouble(
                                next -> workload.cpuWith(next.to, workload.leading(next.group)))
                        .thenComparingInt(next -> count(next.to)))
                .toList();
    }

    private double weight(GroupId group) {
        if (group.isPartition()) {
            return 1;
        }
        return Math.max(workload.leading(group), workload.logsPerNode() >= SMALL_LOGS ? 1 : 0);
    }
}
