package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names the follower that stands first in each group's next election. Left to a lot, a lost node's groups can all fall to
 * one node, or to the busiest, and every sender waits for that one.
 */
public final class Heirs {
    /** Groups must be spread on an idle cluster too, and between nodes that do not say how busy they are. */
    private static final double LEAST_CPU = 0.2;

    private final Roster roster;
    private final NodeReports census;
    private final long nowMs;
    private final Map<String, List<GroupId>> led = new TreeMap<>();

    public Heirs(Roster roster, NodeReports census, long nowMs) {
        this.roster = roster;
        this.census = census;
        this.nowMs = nowMs;
        new TreeMap<>(census.leaders(nowMs)).forEach((group, lead) -> add(led, lead.node(), group));
    }

    /** The groups that each node is heir to. */
    public Map<String, List<GroupId>> byNode() {
        Map<String, List<GroupId>> heirs = new HashMap<>();
        led.forEach((leader, groups) -> {
            double cpuOfOne = cpuOf(leader) / groups.size();
            Map<String, Integer> inherited = new HashMap<>();
            for (GroupId group : groups) {
                roster.nodesOf(group).stream()
                        .filter(node -> !node.equals(leader) && census.current(group, node, nowMs))
                        .min(Comparator.comparing(this::isUnfit)
                                .thenComparingDouble(node -> cpuOf(node) + cpuOfOne * inherited.getOrDefault(node, 0))
                                .thenComparingInt(this::leads))
                        .ifPresent(heir -> {
                            inherited.merge(heir, 1, Integer::sum);
                            add(heirs, heir, group);
                        });
            }
        });
        return heirs;
    }

    private boolean isUnfit(String node) {
        return !ReplicaBalancer.takesWork(roster, census, node, nowMs)
                || !census.allCurrent(node, nowMs)
                || census.warmingUp(node, nowMs);
    }

    /** A node that was slow of late counts as saturated. Ruling it out would pile groups on the few that are not marked. */
    private double cpuOf(String node) {
        Heartbeat.Strain strain = census.strain(node, nowMs);
        return strain.slowOfLate() ? 1 : Math.max(LEAST_CPU, strain.cpu());
    }

    /** It tells saturated nodes apart, whose CPU reads the same. */
    private int leads(String node) {
        return led.getOrDefault(node, List.of()).size();
    }

    private static void add(Map<String, List<GroupId>> groups, String node, GroupId group) {
        groups.computeIfAbsent(node, none -> new ArrayList<>()).add(group);
    }
}
