package dev.switchyard.raft.host;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Keeps the traffic of replicas that are catching up from crowding out heartbeats, which share its connection. */
final class BulkLimits {
    private static final int CATCH_UPS_A_NODE = 4;
    private static final int SNAPSHOT_COPIES = 4;

    private final Map<String, Semaphore> catchUps = new ConcurrentHashMap<>();
    private final Semaphore snapshotCopies = new Semaphore(SNAPSHOT_COPIES);

    /** Waits for a turn, and then sends one request of old entries to a node. */
    void catchUp(String node, Supplier<CompletableFuture<?>> send) {
        Semaphore turns = catchUps.computeIfAbsent(node, any -> new Semaphore(CATCH_UPS_A_NODE, true));
        turns.acquireUninterruptibly();
        send.get().whenComplete((reply, failure) -> turns.release());
    }

    Semaphore snapshotCopies() {
        return snapshotCopies;
    }
}
