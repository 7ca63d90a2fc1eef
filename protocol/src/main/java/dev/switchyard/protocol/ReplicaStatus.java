package dev.switchyard.protocol;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replica says of itself.
 *
 * @param leader the node that it believes to lead, if any
 * @param nodes where the newest configuration that it knows has its replicas
 * @param waitingFor the nodes whose reports the rejoin gate still needs, or without which it cannot take back one that is voted out
 * @param current whether it is past the gate, has a leader, may vote, and has applied nearly all that is committed
 * @param loading whether it holds the log and votes, but still applies entries or reads its stored files
 * @param lost whether every member lacks entries that were committed, so that none may lead
 * @param troubles what keeps failing, each as words that can follow "the replica"
 * @param votedOut the node whose votes and acknowledgements it does not count, since that was silent for long
 */
public record ReplicaStatus(
        GroupId group,
        boolean leading,
        @Nullable String leader,
        long term,
        long appliedIndex,
        List<String> nodes,
        List<String> waitingFor,
        boolean current,
        boolean loading,
        boolean lost,
        List<String> troubles,
        @Nullable String votedOut) {

    public ReplicaStatus {
        // They may be left out of a message.
        troubles = Objects.requireNonNullElse(troubles, List.of());
    }

    /** Of a replica with no trouble. */
    public ReplicaStatus(
            GroupId group,
            boolean leading,
            @Nullable String leader,
            long term,
            long appliedIndex,
            List<String> nodes,
            List<String> waitingFor,
            boolean current,
            boolean loading) {
        this(group, leading, leader, term, appliedIndex, nodes, waitingFor, current, loading, false, List.of(), null);
    }
}
