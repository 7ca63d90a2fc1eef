package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What nodes and their replicas say keeps failing, in few enough lines for a status. */
final class ReplicaWarnings {
    private static final int MOST_LINES = 20;

    private ReplicaWarnings() {}

    static List<String> of(List<Heartbeat> beats) {
        Set<String> lost = new TreeSet<>();
        List<String> troubles = new ArrayList<>();
        for (Heartbeat beat : beats) {
            beat.failures().forEach(failure -> troubles.add(beat.member().name() + " " + failure + "."));
            Map<String, List<String>> groupsByTrouble = new TreeMap<>();
            for (ReplicaStatus replica : beat.replicas()) {
                String group = replica.group().toString();
                if (replica.lost()) {
                    lost.add(group);
                }
                replica.troubles()
                        .forEach(trouble -> groupsByTrouble
                                .computeIfAbsent(trouble, first -> new ArrayList<>())
                                .add(group));
            }
            groupsByTrouble.forEach((trouble, groups) -> troubles.add("The replica of %s on %s %s."
                    .formatted(String.join(", ", groups), beat.member().name(), trouble)));
        }
        List<String> warnings = new ArrayList<>();
        if (!lost.isEmpty()) {
            warnings.add(
                    "Every replica of %s has lost committed entries, so none may lead, and windows stay pending. Put back a good copy of one of its disks. To go on without those entries, which may be accepted events, run `switchyard declare-current NODE` for each of its nodes."
                            .formatted(String.join(", ", lost)));
        }
        troubles.addAll(votedOut(beats));
        warnings.addAll(troubles.subList(0, Math.min(MOST_LINES, troubles.size())));
        if (troubles.size() > MOST_LINES) {
            warnings.add("Nodes have %d more troubles; see the nodes' logs.".formatted(troubles.size() - MOST_LINES));
        }
        return warnings;
    }

    private static List<String> votedOut(List<Heartbeat> beats) {
        Map<String, Set<GroupId>> groupsByNode = new TreeMap<>();
        for (Heartbeat beat : beats) {
            for (ReplicaStatus replica : beat.replicas()) {
                if (replica.votedOut() != null) {
                    groupsByNode
                            .computeIfAbsent(replica.votedOut(), first -> new TreeSet<>())
                            .add(replica.group());
                }
            }
        }
        return groupsByNode.entrySet().stream()
                .map(out ->
                        "%s is voted out of %d of its groups. Each needs both of its other replicas, until they have taken that node back or its replica is rebuilt."
                                .formatted(out.getKey(), out.getValue().size()))
                .toList();
    }
}
