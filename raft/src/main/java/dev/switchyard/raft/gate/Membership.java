package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.ReplicaId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * A group's members, and the two rules that let it elect a leader at any point of a move. A move adds a member and then
 * removes one. Each of these changes takes two entries, of which the first names both sides.
 *
 * @param previous empty except between those two entries
 */
public record Membership(List<ReplicaId> current, List<ReplicaId> previous) {
    public static Membership of(RaftConfiguration configuration) {
        return new Membership(idsOf(configuration.getCurrentPeers()), idsOf(configuration.getPreviousPeers()));
    }

    private static List<ReplicaId> idsOf(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> ReplicaId.of(peer.getId())).toList();
    }

    /**
     * Whether a majority holds an entry that names this member, so that one which loses its disk will ask it which terms are
     * used. Only then may those who have never heard of it vote for it.
     */
    public boolean isEstablished(ReplicaId member) {
        return previous.isEmpty() || previous.contains(member);
    }

    /**
     * The member that a leader sends only what another follower holds; null if there is none. One that is joining or leaving
     * cannot be elected, so with the best log it would bar everyone. No commit waits for this, since each needs such a follower.
     */
    public @Nullable ReplicaId trailing() {
        if (previous.size() > current.size()) {
            return previous.stream()
                    .filter(member -> !current.contains(member))
                    .findFirst()
                    .orElseThrow();
        }
        // Also past the change: a leader that was elected during it skips to its end, before a majority knows the
        // newcomer.
        return current.size() <= 3
                ? null
                : current.stream()
                        .max(Comparator.comparingLong(ReplicaId::since))
                        .orElseThrow();
    }
}
