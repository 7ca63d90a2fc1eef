package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.GroupId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many logs each two nodes share. Any group that loses two replicas holds up every window, so what counts is how few pairs
 * of nodes share any. The price is that a slow machine has fewer peers to hand its leaders to; see {@code journal/copysets.md}.
 */
public final class Copysets {
    /** In a smaller cluster, failures of two partners seldom overlap, and even leaders are worth more. */
    private static final int FEWEST_NODES = 100;

    private final int nodes;
    private final Map<String, Map<String, Integer>> shared = new HashMap<>();

    /** @param nodes how many the cluster has */
    public Copysets(int nodes) {
        this.nodes = nodes;
    }

    public void add(GroupId group, List<String> holders) {
        count(group, holders, 1);
    }

    public void remove(GroupId group, List<String> holders) {
        count(group, holders, -1);
    }

    /** Control and the ledger are scattered, so that the logs on their nodes have others to lead them. */
    public boolean applyTo(GroupId group) {
        return nodes >= FEWEST_NODES && group.isPartition();
    }

    private void count(GroupId group, List<String> holders, int change) {
        if (!applyTo(group)) {
            return;
        }
        for (String node : holders) {
            Map<String, Integer> partners = shared.computeIfAbsent(node, first -> new HashMap<>());
            holders.forEach(other -> partners.merge(other, change, Integer::sum));
        }
    }

    /** The pairs that would share their first group if the node joined the others. */
    int pairsMadeBy(String node, List<Member> others) {
        return sharingExactly(0, node, others);
    }

    /** The pairs that would share no group any more if the node left the others. */
    public int pairsEndedBy(String node, List<Member> others) {
        return sharingExactly(1, node, others);
    }

    private int sharingExactly(int groups, String node, List<Member> others) {
        int pairs = 0;
        for (Member other : others) {
            pairs += shared.getOrDefault(other.name(), Map.of()).getOrDefault(node, 0) == groups ? 1 : 0;
        }
        return pairs;
    }
}
