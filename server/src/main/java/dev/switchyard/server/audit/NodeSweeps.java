package dev.switchyard.server.audit;

import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.partition.FeedThread;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Computes sweeps from this node's logs, or the archive for what they no longer have. It uses no log's loop, where acks wait. */
record NodeSweeps(StoredLogs logs, SideWorkers workers, ArchiveReplays archive, GroupCaller clock)
        implements KeptSweeps.Logs {
    private static final long TICK_WAIT_MS = 100;

    @Override
    public boolean leads(int log) {
        return logs.leads(log);
    }

    @Override
    public void sweep(Replay whole, SweptRows rows, CompletableFuture<Bytes> result) {
        FeedThread loop = new FeedThread();
        var unused = CompletableFuture.supplyAsync(
                        () -> Math.max(0, whole.scope().window().startS() - 1), loop)
                .thenCompose(fromS -> logs.extent(whole.partition(), fromS))
                .exceptionally(moved -> {
                    throw new RpcException(RpcException.Kind.NOT_LEADER, "log " + whole.partition() + " has moved");
                })
                .thenComposeAsync(extent -> start(whole, extent, loop, rows, result), loop)
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private CompletableFuture<Void> start(
            Replay whole, StoredLogs.Extent extent, FeedThread loop, SweptRows rows, CompletableFuture<Bytes> result) {
        Checkpoint from = extent.from();
        long asOfS = Recomputation.asOfS(whole);
        if (from == null && !archive.exists()) {
            throw Recomputation.trimmed(whole.partition(), extent.oldestS());
        } else if (from == null) {
            rows.comeThrough(loop, 0);
            archive.compute(whole, loop, rows, result);
        } else if (asOfS <= from.timeS()) { // The log split from another only after that.
            result.complete(rows.result());
        } else if (extent.timeS() >= asOfS) {
            rows.comeThrough(loop, asOfS - from.timeS());
            Stored entries = new Stored(logs, whole.partition(), extent.index(), extent.timeS(), loop);
            return workers.lease(whole.build(), result)
                    .thenAccept(worker -> Recomputation.start(entries, from, worker, whole, rows, result));
        } else if (!result.isDone()) {
            return clock.pause(TICK_WAIT_MS).thenRun(() -> sweep(whole, rows, result));
        }
        return CompletableFuture.completedFuture(null);
    }

    private record Stored(StoredLogs logs, int log, long lastIndex, long timeS, FeedThread loop)
            implements Feed.Entries {
        @Override
        public void onLoop(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed) {
            loop.execute(() -> {
                List<LogEntry> entries = entriesFrom(fromIndex, maxBytes);
                if (entries.isEmpty()) {
                    failed.run();
                } else {
                    found.accept(entries);
                }
            });
        }

        /** None if the replica has been trimmed, moved or rebuilt. The next try finds out which. */
        private List<LogEntry> entriesFrom(long index, int maxBytes) {
            try {
                return logs.read(log, index, maxBytes).stream()
                        .map(entry -> new LogEntry(entry.index(), entry.bytes()))
                        .toList();
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(NodeSweeps.class)
                        .warn("Could not read log {} from index {}: {}", log, index, e.toString());
                return List.of();
            }
        }
    }
}
