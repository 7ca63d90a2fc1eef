package dev.switchyard.server.audit;

import dev.switchyard.core.backup.LogDue;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.ledger.BackfillBacklog;
import dev.switchyard.server.ledger.LogDues;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** How a log's leader answers what restating, invoices and backups ask of it. */
public final class LogQuestions {
    private LogQuestions() {}

    public static void serve(RpcRegistry peerPort, LedLogs logs) {
        peerPort.register(Replays.RECOMPUTE, body -> recompute(decode(body, Replay.class), logs));
        peerPort.register(Replays.PREPARE, body -> prepare(decode(body, Replays.Preparation.class), logs));
        peerPort.register(BackfillBacklog.METHOD, body -> confirmed(body, logs).thenCompose(in -> recorded(in, logs)));
        peerPort.register(LogDues.METHOD, body -> confirmed(body, logs).thenCompose(in -> due(in, logs)));
    }

    /** A deposed leader lacks the backfills that the next one has confirmed. The request begins with the log's number. */
    private static CompletableFuture<Decoder> confirmed(Bytes request, LedLogs logs) {
        int log = new Decoder(request).getInt();
        requireLeading(logs, log);
        return logs.confirmLeading(log).handle((confirmed, doubt) -> {
            if (doubt != null) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "this node may no longer lead the log");
            }
            return new Decoder(request);
        });
    }

    private static <T> T decode(Bytes body, Class<T> type) {
        return new Decoder(body)
                .expectFormat(Replays.FORMAT, "a replay request")
                .getJson(type);
    }

    private static CompletableFuture<Bytes> recompute(Replay replay, LedLogs logs) {
        requireLeading(logs, replay.partition());
        return logs.replay(replay, Replays.PATIENCE);
    }

    private static CompletableFuture<Bytes> prepare(Replays.Preparation order, LedLogs logs) {
        int log = order.partition();
        requireLeading(logs, log);
        return logs.requireLogFrom(log, order.fromS()).thenApply(held -> Bytes.EMPTY);
    }

    /** A log that has split off can take backfills before the ledger hears of it, and is then not asked. Its parent says so. */
    private static CompletableFuture<Bytes> recorded(Decoder in, LedLogs logs) {
        int log = in.getInt();
        int count = in.getInt();
        OptionalInt bucket = in.hasMore() ? OptionalInt.of(in.getInt()) : OptionalInt.empty();
        requireLeading(logs, log);
        return logs.hasRecorded(log, bucket, true, BackfillBacklog.PATIENCE)
                .thenCombine(logs.due(log, count), (recorded, due) -> recorded && due.dueS() != LogDue.UNKNOWN)
                .thenCombine(
                        logs.widths(log),
                        (recorded, widths) -> new Encoder()
                                .putBoolean(recorded)
                                .putVarint(bucket.isPresent() ? widths.of(bucket.getAsInt()) : 1)
                                .bytes());
    }

    private static CompletableFuture<Bytes> due(Decoder in, LedLogs logs) {
        int log = in.getInt();
        int count = in.getInt();
        requireLeading(logs, log);
        // In this order, so that a log which says that it is closed has taken no backfill since.
        return logs.due(log, count)
                .thenApply(due -> {
                    if (due.dueS() == LogDue.UNKNOWN) {
                        throw new RpcException(RpcException.Kind.FAILED, "a log has split off, and is not asked");
                    }
                    return due;
                })
                .thenCompose(due -> logs.hasRecorded(log, OptionalInt.empty(), false, BackfillBacklog.PATIENCE)
                        .thenCompose(recorded -> recorded
                                ? CompletableFuture.completedFuture(due)
                                : logs.waitingBackfills(log).thenApply(due::lacking)))
                .thenApply(Json::encode);
    }

    private static void requireLeading(LedLogs logs, int log) {
        if (!logs.leads(log)) {
            throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the log");
        }
    }
}
