package dev.switchyard.routing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the nodes have said of one group. Other threads than the directory's touch only the volatile fields. */
final class GroupView {
    private static final long NEVER = Long.MAX_VALUE;

    volatile @Nullable String leader;
    /** Whether the group is to be watched. */
    volatile boolean wanted;
    /** Whether anyone has asked for its leader since the last {@link #unaskedMs}. That spares the askers a clock. */
    volatile boolean asked;

    private final Map<String, Claim> claimsByNode = new HashMap<>();
    private List<String> placed = List.of();
    private List<String> configured = List.of();
    private boolean confirmed;
    private long lostSinceMs = NEVER;
    private long askedMs;

    long unaskedMs(long nowMs) {
        if (asked) {
            asked = false;
            askedMs = nowMs;
        }
        return nowMs - askedMs;
    }

    void giveUp() {
        wanted = false;
        lostSinceMs = NEVER;
    }

    void place(List<String> replicas) {
        placed = replicas;
    }

    void hear(String node, Claim claim) {
        claimsByNode.put(node, claim);
    }

    void forget(String node) {
        claimsByNode.remove(node);
    }

    /**
     * Believes the highest term that has a leader. It is worked out from the current claims alone, so a node that was
     * wrong misleads nobody once it is corrected or silent.
     */
    void elect() {
        Claim best = claimsByNode.values().stream()
                .filter(claim -> claim.leader() != null)
                .max(Comparator.comparingLong(Claim::term))
                .orElse(null);
        if (best == null) {
            leader = null;
            confirmed = false;
            return;
        }
        Claim own = claimsByNode.get(best.leader());
        confirmed = own != null && Objects.equals(own.leader(), best.leader());
        configured = best.replicas();
        leader = best.leader();
    }

    /** The nodes worth asking. */
    Set<String> witnesses() {
        Set<String> nodes = new HashSet<>(configured);
        if (!confirmed) {
            nodes.addAll(placed);
            claimsByNode.values().forEach(claim -> nodes.addAll(claim.replicas()));
        }
        String known = leader;
        if (known != null) {
            nodes.add(known);
        }
        return nodes;
    }

    /** Whether no node has owned to leading the group for longer than an election takes. */
    boolean isLost(long nowMs, long patienceMs) {
        lostSinceMs = confirmed ? NEVER : Math.min(lostSinceMs, nowMs);
        return !confirmed && (placed.isEmpty() || nowMs - lostSinceMs >= patienceMs);
    }
}
