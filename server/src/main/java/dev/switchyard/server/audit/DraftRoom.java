package dev.switchyard.server.audit;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Ends a correction while the ledger's disks can still do without it. Publishing copies all that a draft has staged, and cannot
 * be stopped. It follows one draft at a time.
 */
final class DraftRoom {
    /** A smaller draft fits in a disk's reserve, so it is never refused. */
    private static final long LOOK_EVERY_BYTES = 4 << 20;

    /** What is staged reaches the disk late and in lumps, as segments of the log, the store's tables and snapshots. */
    private static final long UNWRITTEN_BYTES = 128 << 20;

    private final Supplier<Status> status;
    private long draft;
    private long stagedBytes;

    DraftRoom(Supplier<Status> status) {
        this.status = status;
    }

    /** Throws an {@link Obstacle} unless the slice may be staged. */
    void admit(Revise.Stage slice) {
        admit(slice.draft(), slice.bytes().length);
    }

    /** Likewise for any bytes that the draft or the work with that id keeps in the ledger. */
    void admit(long id, int bytes) {
        long before = id == draft ? stagedBytes : 0;
        draft = id;
        stagedBytes = before + bytes;
        if (stagedBytes / LOOK_EVERY_BYTES > before / LOOK_EVERY_BYTES) {
            // For the copy, and for the store to rewrite it.
            require(2 * stagedBytes + UNWRITTEN_BYTES, status.get());
        }
    }

    /** As with events, a replica that the others can do without catches up once it has room. */
    private static void require(long bytes, Status now) {
        List<Status.ReplicaHealth> replicas = now.groups().stream()
                .filter(group -> group.group().equals(GroupId.LEDGER))
                .flatMap(group -> group.replicas().stream())
                .toList();
        Map<String, Boolean> hasRoom = now.nodes().stream()
                .filter(Status.Node::up)
                .collect(Collectors.toMap(Status.Node::name, node -> fits(bytes, node)));
        List<String> lacking = replicas.stream()
                .map(Status.ReplicaHealth::node)
                .filter(node -> !hasRoom.getOrDefault(node, true))
                .toList();
        long able = replicas.stream()
                .filter(replica -> hasRoom.getOrDefault(replica.node(), false))
                .filter(replica -> replica.health() != Status.Health.WAITING && !replica.votedOut())
                .count();
        if (!lacking.isEmpty() && 2 * able <= replicas.size()) {
            throw Obstacle.refused("the ledger's disk on " + String.join(", ", lacking)
                    + " lacks room for these adjustments, which need at least " + (bytes >> 20)
                    + " MiB, and a disk that is not low; make room, or restate a shorter span");
        }
    }

    private static boolean fits(long bytes, Status.Node node) {
        Long freeBytes = node.diskFreeBytes();
        return !node.diskLow() && (freeBytes == null || freeBytes >= bytes);
    }
}
