package dev.switchyard.server.audit;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * How a log's leader answers a {@link RemoteSweep}: it computes the whole once, keeps its rows in a file, and hands out pieces. Every
 * request names the whole, so a leader that lacks it computes it again, and no failure needs more than that. Any thread may call it.
 */
public final class KeptSweeps {
    /** It needs the third cluster version. */
    public static final int METHOD = 175;

    static final int NOT_YET = 0;
    /** With the bytes of its rows, and the log time that it has read. */
    static final int COMPUTED = 1;
    /** With encoded {@link WindowTables}, or nothing if they are too large. */
    static final int ROWS = 2;
    /** With a cause that may pass. */
    static final int TRY_AGAIN = 3;

    private static final long WAIT_MS = 1_500;

    /** Whoever waits for a sweep keeps asking. */
    private static final long RUNNING_KEPT_MS = 30_000;

    /** A finished one waits while the one before it is compared. */
    private static final long FINISHED_KEPT_MS = 600_000;

    /** The logs of one machine. The simulator has its own. */
    public interface Logs {
        boolean leads(int log);

        /** Completes the result with the gatherer's. Completing it from outside stops the work. */
        void sweep(Replay whole, SweptRows rows, CompletableFuture<Bytes> result);
    }

    /** @param run the id of what needs it. No other gets its rows, since a job may have failed or changed meanwhile. */
    record Whole(long run, Replay replay) {}

    record Piece(Window span, BucketSet buckets, RowShare rows, long maxBytes) {}

    /** @param piece null to ask only whether it is computed */
    record Ask(Whole whole, @Nullable Piece piece, boolean isDone) {}

    private static final class Kept {
        final SweptRows rows;
        final CompletableFuture<Bytes> computed = new CompletableFuture<>();
        volatile long askedMs;

        Kept(SweptRows rows) {
            this.rows = rows;
        }
    }

    private final Logs logs;
    private final RowFiles files;
    private final GroupCaller clock;
    private final Executor readers;
    private final int mostRunning;
    private final Map<Whole, Kept> kept = new LinkedHashMap<>();
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private int running;

    /** @param mostRunning each takes a few megabytes and a thread, and a node may lead hundreds of logs */
    public KeptSweeps(Logs logs, RowFiles files, GroupCaller clock, Executor readers, int mostRunning) {
        this.logs = logs;
        this.files = files;
        this.clock = clock;
        this.readers = readers;
        this.mostRunning = mostRunning;
    }

    public CompletableFuture<Bytes> answer(Bytes request) {
        Ask ask = Json.decodeExactly(request, Ask.class);
        if (ask.isDone) {
            forget(ask.whole);
            return CompletableFuture.completedFuture(reply(NOT_YET).bytes());
        }
        Kept sweep = keep(ask.whole);
        startSome();
        CompletableFuture<?> waited = sweep.computed.isDone()
                ? sweep.computed
                : CompletableFuture.anyOf(sweep.computed, clock.pause(WAIT_MS));
        return waited.thenApplyAsync(
                        either -> sweep.computed.getNow(null) != null
                                ? read(sweep.rows, ask.piece)
                                : reply(NOT_YET).bytes(),
                        readers)
                .exceptionally(failure -> {
                    forget(ask.whole);
                    return explain(Futures.cause(failure));
                });
    }

    private synchronized Kept keep(Whole whole) {
        Kept sweep = kept.get(whole);
        if (sweep == null) {
            if (!logs.leads(whole.replay.partition())) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the log");
            }
            Kept begun = new Kept(new SweptRows(whole.replay, files));
            kept.put(whole, begun);
            waiting.add(() -> run(whole.replay, begun));
            sweep = begun;
        }
        sweep.askedMs = clock.nowMs();
        return sweep;
    }

    private void startSome() {
        for (Runnable next = admit(0); next != null; next = admit(0)) {
            next.run();
        }
    }

    private synchronized @Nullable Runnable admit(int ended) {
        running -= ended;
        Runnable next = running < mostRunning ? waiting.poll() : null;
        running += next == null ? 0 : 1;
        return next;
    }

    private void run(Replay replay, Kept sweep) {
        var unused = sweep.computed.whenCompleteAsync(
                (done, failure) -> Optional.ofNullable(admit(1)).ifPresent(Runnable::run), readers);
        if (!sweep.computed.isDone()) {
            logs.sweep(replay, sweep.rows, sweep.computed);
        }
    }

    private static Bytes read(SweptRows rows, @Nullable Piece piece) {
        if (piece == null) {
            return reply(COMPUTED)
                    .putVarint(rows.finished().bytes())
                    .putVarint(rows.readS())
                    .bytes();
        }
        Bytes found = rows.finished().read(piece.span, piece.buckets, piece.rows, piece.maxBytes);
        return reply(ROWS).putRaw(found == null ? Bytes.EMPTY : found).bytes();
    }

    private static Bytes explain(Throwable cause) {
        String why = String.valueOf(cause.getMessage());
        boolean mayPass = cause instanceof UncheckedIOException
                || cause instanceof CancellationException
                || cause instanceof RowsGoneException
                || (cause instanceof ArchiveException archive && !archive.isLasting())
                || (cause instanceof RpcException call
                        && (call.kind() != RpcException.Kind.FAILED || why.startsWith(Obstacle.WORKER_DIED)));
        if (!mayPass) {
            throw new RpcException(RpcException.Kind.FAILED, why);
        }
        return reply(TRY_AGAIN).putString(why).bytes();
    }

    private static Encoder reply(int kind) {
        return new Encoder().putByte(kind);
    }

    /** Call it every few seconds. It ends those that nobody has asked for of late. */
    public void dropIdle() {
        idle().forEach(this::forget);
    }

    private synchronized List<Whole> idle() {
        return kept.entrySet().stream()
                .filter(each -> clock.nowMs() - each.getValue().askedMs
                        > (each.getValue().computed.isDone() ? FINISHED_KEPT_MS : RUNNING_KEPT_MS))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void forget(Whole whole) {
        Kept sweep;
        synchronized (this) {
            sweep = kept.remove(whole);
        }
        if (sweep != null) {
            sweep.computed.completeExceptionally(new CancellationException("its log's leader has given it up"));
            readers.execute(sweep.rows::close);
        }
    }
}
