package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Chooses the nodes of one round's new inboxes. Each takes those of another group, so that no new pair of failures can hold
 * time. Following an inbox costs about as much as following a log, so it takes the group whose nodes follow least.
 */
final class InboxPlacement {
    private final Roster roster;
    private final Predicate<String> canHold;
    private final Map<String, Integer> followed = new HashMap<>();

    InboxPlacement(Roster roster, Inboxes inboxes, Predicate<String> canHold) {
        this.roster = roster;
        this.canHold = canHold;
        int nodes = roster.seats().size();
        roster.placement()
                .forEach((group, holders) ->
                        holders.forEach(node -> followed.merge(node, Placement.weight(group, nodes), Integer::sum)));
        inboxes.seats().values().stream()
                .filter(seat -> !seat.retired())
                .forEach(seat -> count(seat.owner(), seat.nodes()));
    }

    /** The owner is among them. */
    Optional<List<String>> place(String owner) {
        Optional<List<String>> chosen = roster.groupsOn(owner).stream()
                .map(roster::nodesOf)
                .filter(nodes -> nodes.stream().allMatch(canHold))
                .min(Comparator.comparingInt(nodes -> burden(owner, nodes)));
        chosen.ifPresent(nodes -> count(owner, nodes));
        return chosen;
    }

    /** Squares, so that the fuller of two followers counts most. */
    private int burden(String owner, List<String> nodes) {
        return nodes.stream()
                .filter(node -> !node.equals(owner))
                .mapToInt(node -> followed.getOrDefault(node, 0))
                .map(replicas -> replicas * replicas)
                .sum();
    }

    private void count(String owner, List<String> nodes) {
        nodes.stream().filter(node -> !node.equals(owner)).forEach(node -> followed.merge(node, 1, Integer::sum));
    }
}
