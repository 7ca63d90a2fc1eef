package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One round of handing leadership from draining, slow and busy nodes to idle ones. A leader does its group's work. */
public final class LeaderBalancer {
    private static final int HANDOVERS_FROM_A_NODE = 4;
    /** From this many nodes on, control and the ledger get nodes with less else to do. */
    private static final int LARGE_CLUSTER = 6;

    /** A new leader's workers start from the last flush. */
    private static final int MOST_REPLAY_S = 5;
    /** Time for them to catch up before a window waits for them. */
    private static final int LEAST_UNTIL_CLOSE_S = 5;

    /** A handover between busy nodes can cost senders more than the election did, and a restart would undo it anyway. */
    private static final long FAILOVER_MS = 60_000;

    /** A machine that is less busy than this has room for a leader. */
    private static final double SPARE_CPU = 0.65;

    /** One that is busier takes leaders only from a machine that is busier still: by this much, while its JVM is young. */
    private static final double CPU_MARGIN = 0.2;

    private static final long YOUNG_MS = 120_000;

    private final Roster roster;
    private final NodeReports census;
    private final long nowMs;
    private final Map<GroupId, NodeReports.Lead> leaders;
    private final Map<String, Integer> load = new HashMap<>();

    private final Map<String, Integer> handed = new HashMap<>();
    private final boolean calm;
    private final boolean failingOver;

    public LeaderBalancer(Settings settings, long logTimeS, Roster roster, NodeReports census, long nowMs) {
        leaders = new TreeMap<>(census.leaders(nowMs));
        long untilCloseS = settings.smallestS() - Math.floorMod(logTimeS - settings.graceS(), settings.smallestS());
        calm = logTimeS % settings.flushS() <= MOST_REPLAY_S
                && untilCloseS >= Math.min(LEAST_UNTIL_CLOSE_S, settings.smallestS() / 2);
        failingOver = census.failingOver(roster, leaders, FAILOVER_MS, nowMs);
        this.roster = roster;
        this.census = census;
        this.nowMs = nowMs;
        leaders.forEach((group, lead) -> {
            load.merge(lead.node(), weight(group), Integer::sum);
            // The ledger's followers add up every row too.
            if (!group.isPartition() && !group.equals(GroupId.CONTROL)) {
                roster.nodesOf(group).stream()
                        .filter(node -> !node.equals(lead.node()))
                        .forEach(node -> load.merge(node, weight(group) / 2, Integer::sum));
            }
        });
    }

    /** By the node that leads now. */
    public Map<String, List<ReplicaInstruction>> plan() {
        Map<String, List<ReplicaInstruction>> errands = new TreeMap<>();
        leaders.forEach((group, lead) -> {
            List<ReplicaInstruction> ofNode = errands.computeIfAbsent(lead.node(), node -> new ArrayList<>());
            if (ofNode.size() < HANDOVERS_FROM_A_NODE && !roster.moves().containsKey(group)) {
                heir(group, lead.node(), ofNode.size()).ifPresent(to -> {
                    ofNode.add(new ReplicaInstruction(group, null, to));
                    handed.merge(to, 1, Integer::sum);
                    load.merge(to, weight(group), Integer::sum);
                    load.merge(lead.node(), -weight(group), Integer::sum);
                });
            }
        });
        return errands;
    }

    private Optional<String> heir(GroupId group, String from, int given) {
        boolean forced = roster.draining(from)
                || census.diskLow(from, nowMs)
                || (group.equals(GroupId.CONTROL) && large() && leads(from, GroupId.LEDGER));
        // Moving control or the ledger stalls every window for a moment, so partitions make way for them instead.
        if (!forced && !(group.isPartition() && calm)) {
            return Optional.empty();
        }
        return roster.nodesOf(group).stream()
                .filter(node -> !node.equals(from) && census.current(group, node, nowMs))
                .filter(node -> ReplicaBalancer.takesWork(roster, census, node, nowMs))
                .filter(node ->
                        forced || (isReadyForMore(node) && (relieves(node, from, given) || evensOut(node, from))))
                .min(Comparator.comparingInt(this::loadOf));
    }

    /** Most batches wait for every partition, so one slow node holds up all senders. It gives a quarter of its load a round. */
    private boolean relieves(String node, String from, int given) {
        Heartbeat.Strain heir = census.strain(node, nowMs);
        return census.strain(from, nowMs).slow()
                && given < Math.max(1, (loadOf(from) + given) / 4)
                && !heir.equals(Heartbeat.Strain.UNKNOWN)
                && !heir.slowOfLate()
                && heir.cpu() < SPARE_CPU;
    }

    /** A node that has just started is busy without leading anything, and would keep senders waiting. */
    private boolean evensOut(String node, String from) {
        Heartbeat.Strain heir = census.strain(node, nowMs);
        Heartbeat.Strain giver = census.strain(from, nowMs);
        double margin = census.upForMs(node, nowMs) < YOUNG_MS ? CPU_MARGIN : 0;
        boolean room = heir.cpu() <= Math.max(SPARE_CPU, giver.cpu() - margin) || shareAMachine(node, from);
        return (!failingOver || giver.slow())
                && loadOf(from) > loadOf(node) + 1
                && room
                && (!heir.slowOfLate() || giver.slow());
    }

    private boolean shareAMachine(String node, String other) {
        return roster.members(List.of(node, other)).stream()
                        .map(Member::host)
                        .distinct()
                        .count()
                == 1;
    }

    /**
     * Leading one group would slow a restarted node's catching up in the others. And its JVMs have yet to compile a
     * leader's code, so a round at most doubles what it leads.
     */
    private boolean isReadyForMore(String node) {
        int now = handed.getOrDefault(node, 0);
        return census.allCurrent(node, nowMs)
                && census.workersLoaded(node, nowMs)
                && !census.warmingUp(node, nowMs)
                && now < Math.max(1, loadOf(node) - now);
    }

    private boolean leads(String node, GroupId group) {
        NodeReports.Lead lead = leaders.get(group);
        return lead != null && lead.node().equals(node);
    }

    private int weight(GroupId group) {
        int nodes = roster.seats().size();
        if (group.isPartition()) {
            return 1;
        }
        if (!large()) {
            // With a log for each node, a node that led two would do far more than one that led these as well.
            return roster.placement().keySet().stream()
                                    .filter(GroupId::isPartition)
                                    .count()
                            > nodes
                    ? 1
                    : 0;
        }
        // Their work grows with the cluster: by 48 nodes each is a whole node's share.
        int share = roster.placement().size() / nodes + 1;
        return Math.max(2, share * Math.min(nodes, 48) / 48);
    }

    private boolean large() {
        return roster.seats().size() >= LARGE_CLUSTER;
    }

    private int loadOf(String node) {
        return load.getOrDefault(node, 0);
    }
}
