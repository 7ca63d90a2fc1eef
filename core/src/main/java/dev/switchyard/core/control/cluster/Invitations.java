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

    private record Invitation(GroupId group, String node) {}

    private Map<Invitation, Long> unansweredSinceMs = new HashMap<>();
    private final Map<String, Long> passedOverUntilMs = new TreeMap<>();

    /** @param unanswered the newcomer of each move that has a leader to invite it, and no replica there yet */
    public void look(Map<GroupId, String> unanswered, long nowMs) {
        Map<Invitation, Long> before = unansweredSinceMs;
        unansweredSinceMs = new HashMap<>();
        passedOverUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        unanswered.forEach((group, node) -> {
            Invitation invitation = new Invitation(group, node);
            long sinceMs = before.getOrDefault(invitation, nowMs);
            unansweredSinceMs.put(invitation, sinceMs);
            if (nowMs - sinceMs > PATIENCE_MS) {
                passedOverUntilMs.put(node, nowMs + PASSED_OVER_MS);
            }
        });
    }

    public boolean isPassedOver(String node) {
        return passedOverUntilMs.containsKey(node);
    }

    /** For a node that has come back, perhaps at a better address. */
    void forgive(String node) {
        passedOverUntilMs.remove(node);
        unansweredSinceMs.keySet().removeIf(invitation -> invitation.node.equals(node));
    }

    public List<String> warnings() {
        return passedOverUntilMs.keySet().stream()
                .map(
                        node -> node
                                + " did not take a replica that it was offered, so it gets none for now. Check that the other nodes can reach it at its address.")
                .toList();
    }
}
