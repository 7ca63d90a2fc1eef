package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.GroupId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the nodes that reach control but that their peers cannot reach. A move begins with an invitation, at which the
 * newcomer makes an empty replica, and a heartbeat shows whether it has.
 */
public final class Invitations {
    private static final long PATIENCE_MS = 20_000;
    /** Long enough for other nodes to take the replicas that were meant for it. */
    private static final long PASSED_OVER_MS = 120_000;

    public record Invitation(GroupId group, String leader, String newcomer) {}

    private Map<Invitation, Long> unansweredSinceMs = new HashMap<>();
    /** By newcomer, and then by the leader that could not reach it. */
    private final Map<String, Map<String, Long>> passedOverUntilMs = new TreeMap<>();

    /** @param unanswered that of each move that has a leader, and no replica at its newcomer yet */
    public void look(List<Invitation> unanswered, long nowMs) {
        Map<Invitation, Long> before = unansweredSinceMs;
        unansweredSinceMs = new HashMap<>();
        passedOverUntilMs.values().forEach(leaders -> leaders.values().removeIf(untilMs -> untilMs <= nowMs));
        passedOverUntilMs.values().removeIf(Map::isEmpty);
        for (Invitation invitation : unanswered) {
            long sinceMs = before.getOrDefault(invitation, nowMs);
            unansweredSinceMs.put(invitation, sinceMs);
            if (nowMs - sinceMs > PATIENCE_MS) {
                passedOverUntilMs
                        .computeIfAbsent(invitation.newcomer, none -> new TreeMap<>())
                        .put(invitation.leader, nowMs + PASSED_OVER_MS);
            }
        }
    }

    /** For all groups. If only one leader has failed to reach it, the fault may be that leader's. */
    public boolean isPassedOver(String node) {
        return passedOverUntilMs.getOrDefault(node, Map.of()).size() > 1;
    }

    /** For the groups that one node leads. */
    public boolean isPassedOver(String node, String leader) {
        return isPassedOver(node)
                || passedOverUntilMs.getOrDefault(node, Map.of()).containsKey(leader);
    }

    /** For a node that has come back, perhaps at a better address. */
    void forgive(String node) {
        passedOverUntilMs.remove(node);
        unansweredSinceMs.keySet().removeIf(invitation -> invitation.newcomer.equals(node));
    }

    public List<String> warnings() {
        return passedOverUntilMs.entrySet().stream()
                .map(
                        node -> node.getKey() + " did not take a replica from "
                                + String.join(" or ", node.getValue().keySet())
                                + ", so such replicas go elsewhere for now. Check that the other nodes can reach it at its address.")
                .toList();
    }
}
