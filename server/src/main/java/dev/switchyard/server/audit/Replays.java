package dev.switchyard.server.audit;

import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.BackfillBacklog;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Has partitions' leaders compute windows again from their retained logs, for audits and for restating. */
final class Replays {
    static final int RECOMPUTE = 50;
    static final int PREPARE = 85;
    static final int FORMAT = 3;
    private static final int PARTITIONS_AT_ONCE = 8;
    static final Duration PATIENCE = Duration.ofMinutes(20);
    private static final Duration CHECK_PATIENCE = Duration.ofSeconds(90);

    record Preparation(int partition, long fromS) {}

    private final GroupCaller caller;
    private final Executor pool;

    Replays(GroupCaller caller, Executor pool) {
        this.caller = caller;
        this.pool = pool;
    }

    /** Fails unless the log holds every event from that time on. */
    CompletableFuture<Bytes> requireLogFrom(int partition, long fromS) {
        return call(partition, PREPARE, CHECK_PATIENCE, request(new Preparation(partition, fromS)));
    }

    /** By the clock of its calls. */
    CompletableFuture<Void> pause(Duration span) {
        return caller.pause(span.toMillis());
    }

    long nowMs() {
        return caller.nowMs();
    }

    private static Bytes request(Object order) {
        return new Encoder().putByte(FORMAT).putJson(order).bytes();
    }

    /**
     * Whether its log can have any of its events. A bucket's events lie in a few logs, unless it was widened since this timeline.
     * But then they were logged after the timeline's last tick.
     */
    static boolean mayFindEvents(Replay replay, Timeline known, Settings settings) {
        Routing routing = known.routing();
        return known.timeS() < Recomputation.asOfS(replay)
                || replay.scope().buckets().stream()
                        .flatMap(bucket -> BackfillBacklog.logsOf(
                                bucket,
                                settings,
                                routing.logs(settings),
                                routing.widths().of(bucket)))
                        .anyMatch(log -> log == replay.partition());
    }

    /** Adds the answers to the tables, a few at a time. It gives false, and stops, if they pass a replay's limit. */
    CompletableFuture<Boolean> run(List<Replay> replays, WindowTables into) {
        return run(replays, into, replay -> call(replay.partition(), RECOMPUTE, PATIENCE, request(replay)));
    }

    /** @param ask gives encoded tables, or nothing if they are too large */
    CompletableFuture<Boolean> run(
            List<Replay> replays, WindowTables into, Function<Replay, CompletableFuture<Bytes>> ask) {
        Queue<Replay> waiting = new LinkedBlockingQueue<>(replays);
        return Stream.generate(() -> drain(waiting, into, ask)).limit(PARTITIONS_AT_ONCE).toList().stream()
                .reduce((some, others) -> some.thenCombine(others, Boolean::logicalAnd))
                .orElseThrow();
    }

    private CompletableFuture<Boolean> drain(
            Queue<Replay> waiting, WindowTables into, Function<Replay, CompletableFuture<Bytes>> ask) {
        Replay replay = waiting.poll();
        if (replay == null) {
            return CompletableFuture.completedFuture(true);
        }
        return ask.apply(replay)
                .thenComposeAsync(
                        rows -> add(rows, into, replay.maxBytes())
                                ? drain(waiting, into, ask)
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

    CompletableFuture<Bytes> call(int partition, int method, Duration patience, Bytes request) {
        return caller.call(GroupId.partition(partition), method, patience, request)
                .exceptionally(error -> {
                    Throwable cause = Futures.cause(error);
                    boolean refused =
                            cause instanceof RpcException failure && failure.kind() == RpcException.Kind.FAILED;
                    throw new Problem(refused ? 409 : 503, "cannot compute it again: " + cause.getMessage());
                });
    }
}
