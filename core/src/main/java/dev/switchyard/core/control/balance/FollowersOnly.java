package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Four nodes cannot share nine replicas evenly: one keeps all three logs. But a leader needs most of the memory for
 * identities, so that node has as much room as the others if they lead.
 */
public final class FollowersOnly {
    private FollowersOnly() {}

    /** The nodes that hold three logs or more, if there are enough others to lead one log each. */
    public static Set<String> nodes(Map<GroupId, List<String>> placement) {
        Map<String, Long> held = placement.entrySet().stream()
                .filter(group -> group.getKey().isPartition())
                .flatMap(log -> log.getValue().stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        int holders = held.size();
        held.values().removeIf(logs -> logs < Placement.REPLICAS);
        long logs = placement.keySet().stream().filter(GroupId::isPartition).count();
        return holders - held.size() >= logs ? held.keySet() : Set.of();
    }
}
