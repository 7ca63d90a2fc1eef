package dev.switchyard.raft;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** All the replicas on one node. It opens those on its disk when it starts, and those that leaders move here. */
public interface ReplicaHost extends AutoCloseable {
    /** Makes the machine for a replica that is being opened. The replica is usable once {@code restore} is called. */
    @FunctionalInterface
    interface Machines {
        ReplicatedMachine create(GroupId group, Replica replica);
    }

    /** Creates an empty founding replica. Only the explicit founding step calls it, on each of the three nodes. */
    void found(GroupId group, List<String> nodes);

    /**
     * The first snapshot of a group that does not begin empty. All its founders must give equivalent ones, at one index.
     *
     * @param checksItself the files that carry checksums of their own, and so are not read now
     * @param sameBoot whether the host's memory is older than the group, and so shows any promise that this node has made it;
     *     if not, the replica waits at the gate
     */
    record Seed(long index, Replica.SnapshotWriter writer, Predicate<String> checksItself, boolean sameBoot) {}

    /** Creates a founding replica from a snapshot, unless this node has one. It blocks. */
    void found(GroupId group, List<String> nodes, Seed seed);

    /**
     * Says that this node should hold a replica that its disk may lack. The host asks those nodes, in the background,
     * and rebuilds the replica behind the gate if the group's configuration names this node. Safe to repeat.
     */
    void rejoin(GroupId group, List<String> nodes);

    /** Deletes this node's replica of a group that has ended for good. It blocks. */
    void discard(GroupId group);

    /** Tells a replica of this node where control places its group. It asks those nodes whenever it is in doubt. */
    void locate(GroupId group, List<String> nodes);

    /** The groups of which this node has no replica, though a member has asked it for one since the last call. */
    Set<GroupId> takeAskedFor();

    /** Whether this node's replica is known to lack committed entries, as after damage or on a new disk. */
    boolean lacksEntries(GroupId group);

    /** Whether it has yet to show that it has all that it acknowledged, which an old copy of a disk does not. */
    boolean mayLackEntries(GroupId group);

    Map<GroupId, Replica> replicas();

    @Override
    void close();
}
