package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.transport.GroupCaller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks every log's leader how far the ledger must have come to hold all that the log has accepted. */
public record LogDues(GroupCaller caller, RemoteAdjustments adjustments) {
    /** A log's number and the count of logs, answered by a log time once the ledger has all that log's backfills. */
    public static final int METHOD = 87;

    /** For a log that cannot vouch for any time. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    /** A log that is down gives {@link #UNKNOWN}, since a damaged cluster is one that needs its backup. */
    CompletableFuture<List<Long>> ask() {
        return adjustments.cut().thenCompose(cut -> {
            int logs = cut.cursors().size();
            List<CompletableFuture<Long>> each =
                    IntStream.range(0, logs).mapToObj(log -> ask(log, logs)).toList();
            return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
                    .thenApply(all -> each.stream().map(CompletableFuture::join).toList());
        });
    }

    private CompletableFuture<Long> ask(int log, int logs) {
        return caller.call(
                        GroupId.partition(log),
                        METHOD,
                        BackfillBacklog.PATIENCE.multipliedBy(2),
                        new Encoder().putVarint(log).putVarint(logs).bytes())
                .handle((reply, failure) -> failure == null ? new Decoder(reply).getVarint() : UNKNOWN);
    }
}
