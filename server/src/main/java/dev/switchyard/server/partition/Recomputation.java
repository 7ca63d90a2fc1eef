package dev.switchyard.server.partition;

import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.worker.WorkerProcess;
import dev.switchyard.transport.RpcException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Answers a {@link Replay} from one partition's retained log. It lives on its source's loop. */
public final class Recomputation implements Feed.Sink {
    private static final long TICK_WAIT_MS = 100;

    /** Where its rows go. */
    public interface Gatherer {
        /** Returns false to end the work, with an empty result. */
        boolean add(long windowStartS, Bytes rows);

        Bytes result();

        /** Whether the worker may hand over more. Any thread may ask. */
        default boolean hasRoom() {
            return true;
        }

        /** The result is encoded {@link WindowTables}, unless those pass the replay's limit. */
        static Gatherer inMemory(Replay replay) {
            WindowTables tables = new WindowTables(replay.grainS());
            return new Gatherer() {
                @Override
                public boolean add(long windowStartS, Bytes rows) {
                    Bytes wanted = replay.rows().of(rows);
                    if (!wanted.isEmpty()) {
                        tables.add(windowStartS, wanted);
                    }
                    return tables.memoryBytes() <= replay.maxBytes();
                }

                @Override
                public Bytes result() {
                    return tables.encode();
                }
            };
        }
    }

    private final long asOfS;
    private final Feed feed;
    private final Gatherer rows;
    private final CompletableFuture<Bytes> result;

    private Recomputation(
            Feed.Entries source,
            Worker worker,
            Replay replay,
            long attempt,
            Checkpoint from,
            Gatherer rows,
            CompletableFuture<Bytes> result) {
        asOfS = asOfS(replay);
        this.rows = rows;
        this.result = result;
        Task task = new Task(Lane.owner(replay.version()), replay.partition(), from.timeS(), attempt, replay.scope());
        feed = new Feed(source, worker, task, this);
    }

    /** Completes the result with encoded {@link WindowTables}. Completing it from outside stops the work. */
    static void start(LocalLog source, WorkerProcess worker, Replay replay, CompletableFuture<Bytes> result) {
        start(
                source,
                worker,
                replay,
                ThreadLocalRandom.current().nextLong(),
                task -> source.loop().after(TICK_WAIT_MS, task),
                Gatherer.inMemory(replay),
                result);
    }

    /** @param later runs a task on the source's loop, a little later */
    public static void start(
            Feed.Source source,
            Worker worker,
            Replay replay,
            long attempt,
            Executor later,
            Gatherer rows,
            CompletableFuture<Bytes> result) {
        try {
            Checkpoint from = checkpointBefore(
                    source.state(), replay.partition(), replay.scope().window().startS());
            if (asOfS(replay) <= from.timeS()) { // The log split from another only after that.
                result.complete(rows.result());
                return;
            }
            Recomputation recomputation = new Recomputation(source, worker, replay, attempt, from, rows, result);
            recomputation.startOnceLogged(source, from, later);
        } catch (RpcException e) {
            result.completeExceptionally(e);
        }
    }

    /** From a log that reaches to {@link #asOfS}. */
    public static void start(
            Feed.Entries source,
            Checkpoint from,
            Worker worker,
            Replay replay,
            Gatherer rows,
            CompletableFuture<Bytes> result) {
        long attempt = ThreadLocalRandom.current().nextLong();
        source.onLoop(() -> new Recomputation(source, worker, replay, attempt, from, rows, result).feed(source, from));
    }

    /** The last tick that it needs. The rows of a backfill come with the tick after it. */
    public static long asOfS(Replay replay) {
        return Math.max(
                replay.asOfS(),
                Backfill.timeOfSerialS(replay.scope().backfilled().newest()) + 1);
    }

    private void feed(Feed.Entries source, Checkpoint from) {
        result.whenCompleteAsync((block, error) -> feed.close(), source::onLoop);
        feed.start(from);
    }

    /** Its feed reads the stored log, and hears of no later entry. */
    private void startOnceLogged(Feed.Source source, Checkpoint from, Executor later) {
        if (result.isDone()) {
            return;
        }
        if (source.state().timeS() < asOfS) {
            later.execute(() -> startOnceLogged(source, from, later));
        } else {
            feed(source, from);
        }
    }

    /** Before a window opens, its events can only be parked, and a checkpoint holds those. */
    public static Checkpoint checkpointBefore(PartitionState state, int partition, long windowStartS) {
        Checkpoint from = state.checkpointOrStartFor(Math.max(0, windowStartS - 1));
        if (from == null) {
            throw trimmed(partition, state.oldestS());
        }
        return from;
    }

    public static RpcException trimmed(int partition, long oldestS) {
        return new RpcException(
                RpcException.Kind.FAILED, "log " + partition + " is kept only from " + Instant.ofEpochSecond(oldestS));
    }

    @Override
    public boolean hasRoom() {
        return !result.isDone() && rows.hasRoom();
    }

    @Override
    public void committed(Commit chunk) {
        try {
            for (Commit.Block block : chunk.blocks()) {
                if (!result.isDone() && !rows.add(block.windowStartS(), block.rows())) {
                    result.complete(Bytes.EMPTY);
                }
            }
            if (!result.isDone() && chunk.last() && chunk.toS() >= asOfS) {
                result.complete(rows.result());
            }
        } catch (UncheckedIOException e) {
            result.completeExceptionally(e);
        }
    }

    @Override
    public void failed(WorkerReport.@Nullable Stuck stuck) {
        result.completeExceptionally(new RpcException(
                RpcException.Kind.FAILED,
                stuck == null
                        ? Obstacle.WORKER_DIED + ", or the log was trimmed meanwhile"
                        : Obstacle.JOB_FAILS + stuck.id() + " of " + stuck.tenant() + ": " + stuck.error()));
    }
}
