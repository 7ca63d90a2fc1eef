package dev.switchyard.server.runtime;

import dev.switchyard.core.Log;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import java.util.concurrent.Executor;

/** Gives a pure leader its group's log, with doubts delivered on the leader's own thread. */
public record ReplicaLog(Replica replica, Executor loop, Runnable afterDoubt) implements Log {
    @Override
    public void append(Bytes entry, Runnable onDoubt) {
        append(entry, Bytes.EMPTY, onDoubt);
    }

    @Override
    public void append(Bytes entry, Bytes hint, Runnable onDoubt) {
        replica.append(entry, hint).whenComplete((committed, error) -> {
            if (error != null) {
                loop.execute(() -> {
                    onDoubt.run();
                    afterDoubt.run();
                });
            }
        });
    }
}
