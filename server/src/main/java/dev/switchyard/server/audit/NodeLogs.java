package dev.switchyard.server.audit;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.core.control.Past;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Widths;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.partition.LeaderCheck;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.Replay;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The logs that this node leads, and the archive for what they no longer have. */
record NodeLogs(Partitions partitions, ClusterLink link, ArchiveReplays archive) implements LedLogs {
    @Override
    public boolean leads(int log) {
        return partitions.leads(log);
    }

    @Override
    public CompletableFuture<Void> requireLogFrom(int log, long timeS) {
        return partitions
                .requireLogFrom(log, timeS)
                .exceptionallyCompose(trimmed ->
                        archive.exists() ? archive.requireFrom(log, timeS) : CompletableFuture.failedFuture(trimmed));
    }

    @Override
    public CompletableFuture<Boolean> hasRecorded(int log, OptionalInt bucket, boolean urgent, Duration patience) {
        return Past.isUnderWay(link.past())
                ? CompletableFuture.completedFuture(false)
                : within(patience, partitions.whenRecorded(log, bucket, urgent));
    }

    private static CompletableFuture<Boolean> within(Duration patience, CompletableFuture<Void> awaited) {
        return awaited.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).handle((done, timeout) -> timeout == null);
    }

    @Override
    public CompletableFuture<Widths> widths(int log) {
        return partitions.widths(log);
    }

    @Override
    public CompletableFuture<LogDue> due(int log, int logs) {
        return partitions.due(log, logs);
    }

    @Override
    public CompletableFuture<List<WaitingBackfills>> waitingBackfills(int log) {
        return partitions.waitingBackfills(log);
    }

    @Override
    public CompletableFuture<Bytes> replay(Replay replay, Duration patience) {
        CompletableFuture<Bytes> rows =
                new CompletableFuture<Bytes>().orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
        partitions.recompute(replay, rows);
        // The log may also be trimmed while it is read.
        return !archive.exists()
                ? rows
                : rows.exceptionallyCompose(failure -> partitions
                        .requireLogFrom(
                                replay.partition(), replay.scope().window().startS())
                        .handle((held, trimmed) -> trimmed == null ? rows : archive.recompute(replay, patience))
                        .thenCompose(either -> either));
    }

    @Override
    public CompletableFuture<Void> confirmLeading(int log) {
        return new LeaderCheck(partitions).confirm(log);
    }
}
