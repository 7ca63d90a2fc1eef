package dev.switchyard.server.partition;

import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.worker.WorkerProcess;
import dev.switchyard.transport.RpcException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Answers a {@link Replay} from one partition's retained log. It lives on the partition's loop. */
public final class Recomputation implements Feed.Sink {
    private static final long TICK_WAIT_MS = 100;

    private final long asOfS;
    private final long maxBytes;
    private final RowShare share;
    private final Feed feed;
    private final WindowTables rows;
    private final CompletableFuture<Bytes> result;

    private Recomputation(
            Feed.Entries source,
            Worker worker,
            Replay replay,
            long attempt,
            Checkpoint from,
            long asOfS,
            CompletableFuture<Bytes> result) {
        this.asOfS = asOfS;
        maxBytes = replay.maxBytes();
        share = replay.rows();
        rows = new WindowTables(replay.grainS());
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
                result);
    }

    /** @param later runs a task on the source's loop, a little later */
    public static void start(
            Feed.Source source,
            Worker worker,
            Replay replay,
            long attempt,
            Executor later,
            CompletableFuture<Bytes> result) {
        try {
            Checkpoint from = checkpointBefore(
                    source.state(), replay.partition(), replay.scope().window().startS());
            long asOfS = asOfS(replay);
            if (asOfS <= from.timeS()) { // The log split from another only after that.
                result.complete(new WindowTables(replay.grainS()).encode());
                return;
            }
            Recomputation recomputation = new Recomputation(source, worker, replay, attempt, from, asOfS, result);
            recomputation.startOnceLogged(source, from, later);
        } catch (RpcException e) {
            result.completeExceptionally(e);
        }
    }

    /** From a log that reaches to {@link #asOfS}. */
    public static void start(
            Feed.Entries source, Checkpoint from, Worker worker, Replay replay, CompletableFuture<Bytes> result) {
        long attempt = ThreadLocalRandom.current().nextLong();
        source.onLoop(() ->
                new Recomputation(source, worker, replay, attempt, from, asOfS(replay), result).feed(source, from));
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
            throw new RpcException(
                    RpcException.Kind.FAILED,
                    "log " + partition + " is kept only from " + Instant.ofEpochSecond(state.oldestS()));
        }
        return from;
    }

    @Override
    public boolean hasRoom() {
        return !result.isDone();
    }

    @Override
    public void committed(Commit chunk) {
        if (!result.isDone()) {
            for (Commit.Block block : chunk.blocks()) {
                Bytes wanted = share.of(block.rows());
                if (!wanted.isEmpty()) {
                    rows.add(block.windowStartS(), wanted);
                }
            }
            if (rows.memoryBytes() > maxBytes) {
                result.complete(Bytes.EMPTY);
            } else if (chunk.last() && chunk.toS() >= asOfS) {
                result.complete(rows.encode());
            }
        }
    }

    @Override
    public void failed(WorkerReport.@Nullable Stuck stuck) {
        result.completeExceptionally(new RpcException(
                RpcException.Kind.FAILED,
                stuck == null
                        ? "its worker died, or the log was trimmed meanwhile"
                        : Obstacle.JOB_FAILS + stuck.id() + " of " + stuck.tenant() + ": " + stuck.error()));
    }
}
