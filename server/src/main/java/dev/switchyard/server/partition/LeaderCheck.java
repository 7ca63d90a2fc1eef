package dev.switchyard.server.partition;

import java.util.concurrent.CompletableFuture;

/** Asks a log's other replicas whether this node still leads it. */
public record LeaderCheck(Partitions partitions) {
    public CompletableFuture<Void> confirm(int partition) {
        return partitions.machine(partition).confirmLeading();
    }
}
