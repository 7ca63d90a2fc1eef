package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.gate.Attendance;
import dev.switchyard.raft.gate.BootRecord;
import dev.switchyard.raft.gate.Promises;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.ReplicaId;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What all the replicas of a host share.
 *
 * @param workers for all that may block; it drops tasks once the host is closed
 * @param timer for what must not block
 * @param led see {@code Report}
 * @param leaderChanged is told when a replica hears of another leader
 */
record HostContext(
        RatisHost.Config config,
        Peers peers,
        Executor workers,
        ScheduledExecutorService timer,
        ReplicaHost.Machines machines,
        BulkLimits bulk,
        Headroom headroom,
        Loaders loaders,
        OwnLink link,
        Hearing hearing,
        AtomicInteger led,
        Runnable leaderChanged) {
    String node() {
        return config.node();
    }

    Promises promisesOf(GroupId group, ReplicaId id) {
        Path memory = config.memory();
        BootRecord record = new BootRecord(memory == null ? null : memory.resolve(group.toString()));
        return new Promises(
                id, record, System::currentTimeMillis, new SecureRandom(), new Attendance(RollCall.TICKS_TO_BE_MISSED));
    }

    void fail(String what, Throwable cause) {
        config.fatal().accept(new IllegalStateException(what, cause));
    }

    /** Runs a task that may block, after a second. */
    void retrySoon(Runnable task) {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, workers).execute(task);
    }

    <T> CompletableFuture<T> inBackground(Callable<T> task) {
        return CompletableFuture.supplyAsync(
                        () -> attempt(() -> CompletableFuture.completedFuture(task.call())), workers)
                .thenCompose(result -> result);
    }

    CompletableFuture<Void> runInBackground(Disk.Step step) {
        return inBackground(() -> {
                    step.run();
                    return true;
                })
                .thenAccept(done -> {});
    }

    /** Ratis fails some calls by throwing and others through their future. */
    static <T> CompletableFuture<T> attempt(Callable<CompletableFuture<T>> call) {
        try {
            return call.call();
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
