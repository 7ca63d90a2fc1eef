package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which nodes have disk and memory for one more replica, once those that are on their way have arrived. */
public final class ReplicaRoom {
    /** The rest is for what arrives during the copy. */
    private static final double MOST_OF_MEMORY = 0.95;

    private final Roster roster;
    private final NodeReports census;
    private final long nowMs;
    /** By host, since nodes on one machine may well share its disk. */
    private final Map<String, Long> arrivingBytes = new HashMap<>();

    private final Map<String, Set<GroupId>> arrivingLogs = new HashMap<>();
    private final Map<GroupId, Long> identities = new HashMap<>();
    private final Map<GroupId, Long> sizes = new HashMap<>();
    private @Nullable Map<String, List<Member>> takersByZone;

    public ReplicaRoom(Roster roster, NodeReports census, long nowMs) {
        this.roster = roster;
        this.census = census;
        this.nowMs = nowMs;
        for (GroupId group : roster.moves().keySet()) {
            roster.newcomer(group).ifPresent(node -> expect(group, node));
        }
        // A node that has lost its disk copies all its replicas again, with no move.
        roster.placement()
                .forEach((group, nodes) -> nodes.stream()
                        .filter(node -> !census.current(group, node, nowMs))
                        .forEach(node -> expect(group, node)));
    }

    /** The size of a group's largest replica. */
    public long bytesOf(GroupId group) {
        return sizes.computeIfAbsent(
                group,
                unknown -> roster.nodesOf(group).stream()
                        .mapToLong(node -> census.disk(node, nowMs).bytesOf(group))
                        .max()
                        .orElse(0));
    }

    /** Whether a group is to leave a node, and every node that could take it lacks the room. */
    public boolean isAwaited(GroupId group) {
        List<String> holders = roster.nodesOf(group);
        if (roster.moves().containsKey(group)
                || holders.stream().noneMatch(node -> ReplicaBalancer.mustLeave(roster, census, node, nowMs))) {
            return false;
        }
        List<Member> others = roster.members().stream()
                .filter(node -> !holders.contains(node.name()) && !roster.draining(node.name()))
                .filter(node -> census.up(node.name(), nowMs) != null)
                .toList();
        return !others.isEmpty() && others.stream().noneMatch(node -> fits(group, node));
    }

    /** Whether a group has two replicas in one zone, and the balancer is about to move one of them to another. */
    public boolean willSpread(GroupId group, String leader) {
        List<Member> holders = roster.members(roster.nodesOf(group));
        List<@Nullable String> zones = holders.stream().map(Member::zone).toList();
        for (Member from : holders) {
            if (from.zone() == null || Collections.frequency(zones, from.zone()) < 2) {
                continue;
            }
            List<Member> others =
                    holders.stream().filter(node -> !node.equals(from)).toList();
            if (takersByZone().entrySet().stream()
                    .filter(zone -> !zones.contains(zone.getKey()))
                    .flatMap(zone -> zone.getValue().stream())
                    .anyMatch(to -> Placement.overlap(to, others) < Placement.overlap(from, others)
                            && !census.invitations().isPassedOver(to.name(), leader)
                            && fits(group, to))) {
                return true;
            }
        }
        return false;
    }

    /** With those that have only just come up, and so are not given work yet. */
    private Map<String, List<Member>> takersByZone() {
        if (takersByZone == null) {
            takersByZone = roster.members().stream()
                    .filter(node -> node.zone() != null)
                    .filter(node -> census.up(node.name(), nowMs) != null && !roster.draining(node.name()))
                    .collect(Collectors.groupingBy(node -> Objects.requireNonNull(node.zone())));
        }
        return takersByZone;
    }

    /** It leaves slack, because the replica and its neighbours grow, and a node refuses events at its reserve. */
    boolean fits(GroupId group, Member node) {
        Heartbeat.Disk disk = census.disk(node.name(), nowMs);
        long bytes = bytesOf(group);
        long slackBytes = Math.min(bytes, Math.max(disk.reserveBytes(), bytes / 4));
        return !disk.low()
                && (!group.isPartition() || hasMemoryFor(group, node.name()))
                && bytes + slackBytes <= leftBytes(node);
    }

    /** One replica too many would stop all of the node's logs. Before version 3 a node says only whether an average log fits. */
    private boolean hasMemoryFor(GroupId log, String node) {
        Growth growth = census.growth(node, nowMs);
        if (growth == null) {
            return !census.shortOfMemory(node, nowMs);
        }
        Set<GroupId> logs = new HashSet<>(growth.logs().keySet());
        logs.addAll(arrivingLogs.getOrDefault(node, Set.of()));
        logs.add(log);
        return logs.stream().mapToLong(this::identitiesOf).sum()
                <= MOST_OF_MEMORY * growth.mostIdentitiesWith(logs.size());
    }

    private long identitiesOf(GroupId log) {
        return identities.computeIfAbsent(
                log,
                unknown -> roster.nodesOf(log).stream()
                        .flatMap(node -> Stream.ofNullable(census.growth(node, nowMs)))
                        .flatMap(growth -> Stream.ofNullable(growth.logs().get(log)))
                        .mapToLong(replica -> replica.identities().amount())
                        .max()
                        .orElse(0));
    }

    /** Whether the copies that run into a node no longer fit, even without slack. */
    boolean isOverdrawn(String node) {
        return census.up(node, nowMs) != null
                && roster.members(List.of(node)).stream().anyMatch(member -> leftBytes(member) < 0);
    }

    void expect(GroupId group, String node) {
        if (group.isPartition()) {
            arrivingLogs.computeIfAbsent(node, first -> new HashSet<>()).add(group);
        }
        long missingBytes =
                Math.max(0, bytesOf(group) - census.disk(node, nowMs).bytesOf(group));
        if (census.up(node, nowMs) != null) {
            roster.members(List.of(node))
                    .forEach(member -> arrivingBytes.merge(member.host(), missingBytes, Long::sum));
        }
    }

    private long leftBytes(Member node) {
        Heartbeat.Disk disk = census.disk(node.name(), nowMs);
        return disk.freeBytes() - disk.reserveBytes() - arrivingBytes.getOrDefault(node.host(), 0L);
    }
}
