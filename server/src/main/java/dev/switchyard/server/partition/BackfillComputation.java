package dev.switchyard.server.partition;

import dev.switchyard.core.backfill.BackfillRun;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.RunListener;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.server.worker.WorkerProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One {@link BackfillRun} in a worker process. */
final class BackfillComputation implements RunListener {
    private static final long PATIENCE_S = 120;

    private final BackfillRun run;
    private final Consumer<WorkerReport.Stuck> onStuck;
    private final CompletableFuture<List<Commit>> result =
            new CompletableFuture<List<Commit>>().orTimeout(PATIENCE_S, TimeUnit.SECONDS);
    private final List<Commit> chunks = new ArrayList<>();
    private long bytes;
    private volatile OptionalInt failedBucket = OptionalInt.empty();

    BackfillComputation(BackfillRun run, Consumer<WorkerReport.Stuck> onStuck) {
        this.run = run;
        this.onStuck = onStuck;
    }

    CompletableFuture<List<Commit>> start(SideWorkers workers, Build build) {
        workers.lease(build, result).thenAccept(this::feed).exceptionally(failure -> {
            result.completeExceptionally(failure);
            return null;
        });
        return result;
    }

    /** That of the event on which the job failed, if the worker named one. */
    OptionalInt failedBucket() {
        return failedBucket;
    }

    private void feed(WorkerProcess worker) {
        long attempt = run.task().attempt();
        worker.open(run.task(), run.from(), this);
        worker.feed(
                attempt,
                IntStream.range(0, run.entries().size())
                        .mapToObj(index -> new LogEntry(index, run.entries().get(index)))
                        .toList());
        result.whenComplete((rows, failure) -> worker.close(attempt));
    }

    @Override
    public void committed(Commit chunk) {
        if (result.isDone()) {
            return;
        }
        bytes += chunk.bytes();
        chunks.add(chunk);
        if (bytes > BackfillRun.MAX_BYTES_OF_ONE_EVENT && !chunk.blocks().isEmpty()) {
            ended(tooManyRows(chunk));
        } else if (chunk.last() || bytes > run.mostRowBytes()) {
            result.complete(chunks);
        }
    }

    private WorkerReport.Stuck tooManyRows(Commit chunk) {
        Commit.Block block = chunk.blocks().get(0);
        RowReader row = new RowReader(block.rows());
        row.next();
        String error = "it makes over " + (BackfillRun.MAX_BYTES_OF_ONE_EVENT >> 20) + " MiB of rows from one event";
        return new WorkerReport.Stuck(
                chunk.partition(),
                row.tenant(),
                row.meter(),
                "",
                "",
                Instant.ofEpochSecond(block.windowStartS()),
                error);
    }

    @Override
    public void credited(long fedBytes) {}

    @Override
    public void reachedMark() {}

    @Override
    public void ended(WorkerReport.@Nullable Stuck event) {
        if (event != null) {
            failedBucket = event.hasEvent() ? OptionalInt.of(Partitioner.bucket(event.tenant())) : OptionalInt.empty();
            onStuck.accept(event.asInBackfill());
        }
        result.completeExceptionally(new IllegalStateException(event == null ? "the worker died" : event.error()));
    }
}
