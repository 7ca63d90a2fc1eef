package dev.switchyard.simulator.node;

import dev.switchyard.core.partition.Inquiry;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.simulator.world.Machine;
import java.util.function.Consumer;

/** Takes a leader's questions about wide buckets to any replica that believes that it leads the other log. */
record FormerLogCalls(Cluster cluster, Machine from) implements Inquiry.Peers {
    @Override
    public void call(int log, Bytes recall, Consumer<Bytes> reply) {
        cluster.<PartitionReplica, Bytes>callLeader(
                from,
                cluster.partitions.get(log),
                (leader, answer) -> leader.recall(Recall.decode(recall), null, answer),
                reply,
                () -> reply.accept(Bytes.EMPTY));
    }

    @Override
    public void afterGathering(Runnable task) {
        from.after(cluster.world.chance(0.8) ? 5 : cluster.world.between(0, 800), task);
    }
}
