package dev.switchyard.core.control;

import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.List;

/**
 * What a node tells control, about once a second.
 *
 * @param wallMs its wall clock
 * @param configRevision that of its copy
 * @param diskLow whether its partitions refuse events for lack of room
 * @param memoryFull whether it has no memory for more identities
 */
public record Heartbeat(
        Member member,
        long wallMs,
        long configRevision,
        List<ReplicaStatus> replicas,
        List<WorkerReport> workers,
        boolean diskLow,
        boolean memoryFull) {
    /** Of a node with room. */
    public Heartbeat(
            Member member, long wallMs, long configRevision, List<ReplicaStatus> replicas, List<WorkerReport> workers) {
        this(member, wallMs, configRevision, replicas, workers, false, false);
    }
}
