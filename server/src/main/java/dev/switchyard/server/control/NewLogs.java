package dev.switchyard.server.control;

import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.raft.Replica;
import java.util.function.Consumer;

/** Where the logs of a split get their first snapshots on this node. */
@FunctionalInterface
public interface NewLogs {
    /** Blocks, and calls back before it returns, unless the parent's replica here has yet to apply the split. */
    void seed(int log, LogCount split, Routing all, Consumer<Replica.SnapshotWriter> found);
}
