package dev.switchyard.server.audit;

import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.BackfillBacklog;
import dev.switchyard.server.ledger.LogDues;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Has partitions' leaders compute windows again from their retained logs, for audits and for restating. */
final class Replays {
    private static final int RECOMPUTE = 50;
    private static final int PREPARE = 85;
    private static final int FORMAT = 3;
    private static final int PARTITIONS_AT_ONCE = 8;
    private static final Duration PATIENCE = Duration.ofMinutes(20);
    private static final Duration BACKFILL_PATIENCE = Duration.ofSeconds(30);

    private record Preparation(int partition, long fromS, boolean passesHeld) {}

    private final GroupCaller caller;
    private final Executor pool;

    Replays(GroupCaller caller, Executor pool) {
        this.caller = caller;
        this.pool = pool;
    }

    /** Lets other nodes use the partitions that this node leads. */
    static void serve(RpcRegistry peerPort, Partitions partitions) {
        peerPort.register(RECOMPUTE, body -> recompute(decode(body, Replay.class), partitions));
        peerPort.register(PREPARE, body -> prepare(decode(body, Preparation.class), partitions));
        peerPort.register(BackfillBacklog.METHOD, body -> recorded(new Decoder(body), partitions));
        peerPort.register(LogDues.METHOD, body -> due(new Decoder(body), partitions));
    }

    private static <T> T decode(Bytes body, Class<T> type) {
        return new Decoder(body).expectFormat(FORMAT, "a replay request").getJson(type);
    }

    private static CompletableFuture<Bytes> recompute(Replay replay, Partitions partitions) {
        requireLeading(partitions, replay.partition());
        CompletableFuture<Bytes> rows =
                new CompletableFuture<Bytes>().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        partitions.recompute(replay, rows);
        return rows;
    }

    private static CompletableFuture<Bytes> prepare(Preparation order, Partitions partitions) {
        requireLeading(partitions, order.partition);
        return partitions
                .requireLogFrom(order.partition, order.fromS)
                .thenCompose(held -> (order.passesHeld
                                ? partitions.whenPassed(order.partition)
                                : partitions.whenRecorded(order.partition))
                        .orTimeout(BACKFILL_PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .handle((recorded, timeout) -> {
                            if (timeout != null) {
                                requireLeading(partitions, order.partition);
                                throw new RpcException(
                                        RpcException.Kind.FAILED,
                                        "log " + order.partition
                                                + " has backfilled events that are not adjustments yet; status shows if a version is stuck");
                            }
                            return Bytes.EMPTY;
                        }));
    }

    private static CompletableFuture<Bytes> recorded(Decoder in, Partitions partitions) {
        int partition = in.getInt();
        requireLeading(partitions, partition);
        return partitions
                .whenRecorded(partition, in.hasMore() ? OptionalInt.of(in.getInt()) : OptionalInt.empty())
                .orTimeout(BackfillBacklog.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .handle((recorded, timeout) ->
                        new Encoder().putBoolean(timeout == null).bytes());
    }

    private static CompletableFuture<Bytes> due(Decoder in, Partitions partitions) {
        int partition = in.getInt();
        int logs = in.getInt();
        requireLeading(partitions, partition);
        return partitions
                .whenRecorded(partition)
                .thenCompose(recorded -> partitions.dueS(partition, logs))
                .completeOnTimeout(LogDues.UNKNOWN, BackfillBacklog.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .thenApply(dueS -> new Encoder().putVarint(dueS).bytes());
    }

    private static void requireLeading(Partitions partitions, int partition) {
        if (!partitions.leads(partition)) {
            throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the log");
        }
    }

    /**
     * Waits for the backfills so far to be recorded. Fails unless the log holds every event from that time on.
     *
     * @param passesHeld whether it leaves out the buckets that are held at an event on which the job fails
     */
    CompletableFuture<Bytes> prepare(int partition, long fromS, boolean passesHeld) {
        return call(
                partition, PREPARE, BACKFILL_PATIENCE.multipliedBy(3), new Preparation(partition, fromS, passesHeld));
    }

    private static Bytes request(Object order) {
        return new Encoder().putByte(FORMAT).putJson(order).bytes();
    }

    /** Adds the answers to the tables, a few at a time. It gives false, and stops, if they pass a replay's limit. */
    CompletableFuture<Boolean> run(List<Replay> replays, WindowTables into) {
        Queue<Replay> waiting = new LinkedBlockingQueue<>(replays);
        return Stream.generate(() -> drain(waiting, into)).limit(PARTITIONS_AT_ONCE).toList().stream()
                .reduce((some, others) -> some.thenCombine(others, Boolean::logicalAnd))
                .orElseThrow();
    }

    private CompletableFuture<Boolean> drain(Queue<Replay> waiting, WindowTables into) {
        Replay replay = waiting.poll();
        if (replay == null) {
            return CompletableFuture.completedFuture(true);
        }
        return call(replay.partition(), RECOMPUTE, PATIENCE, replay)
                .thenComposeAsync(
                        rows -> add(rows, into, replay.maxBytes())
                                ? drain(waiting, into)
                                : CompletableFuture.completedFuture(false),
                        pool)
                .whenComplete((fit, failure) -> waiting.clear());
    }

    private static boolean add(Bytes rows, WindowTables into, long maxBytes) {
        synchronized (into) {
            if (!rows.isEmpty() && into.memoryBytes() <= maxBytes) {
                into.addAll(rows);
            }
            return !rows.isEmpty() && into.memoryBytes() <= maxBytes;
        }
    }

    private CompletableFuture<Bytes> call(int partition, int method, Duration patience, Object order) {
        return caller.call(GroupId.partition(partition), method, patience, request(order))
                .exceptionally(error -> {
                    Throwable cause = Futures.cause(error);
                    boolean refused =
                            cause instanceof RpcException failure && failure.kind() == RpcException.Kind.FAILED;
                    throw new Problem(refused ? 409 : 503, "cannot compute it again: " + cause.getMessage());
                });
    }
}
