package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.LogDue;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.transport.GroupCaller;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks every log's leader how far the ledger must have come to hold all that the log has accepted. */
public record LogDues(GroupCaller caller, RemoteAdjustments adjustments) {
    /** A log's number and the count of logs, answered by a {@link LogDue}. */
    public static final int METHOD = 87;

    /** By log. One that is down vouches for nothing, but fails nothing either: a damaged cluster needs its backup. */
    CompletableFuture<List<Optional<LogDue>>> ask() {
        return adjustments.cut().thenCompose(cut -> {
            int logs = cut.cursors().size();
            List<CompletableFuture<Optional<LogDue>>> each =
                    IntStream.range(0, logs).mapToObj(log -> ask(log, logs)).toList();
            return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
                    .thenApply(all -> each.stream().map(CompletableFuture::join).toList());
        });
    }

    private CompletableFuture<Optional<LogDue>> ask(int log, int logs) {
        return caller.call(
                        GroupId.partition(log),
                        METHOD,
                        BackfillBacklog.PATIENCE.multipliedBy(2),
                        new Encoder().putVarint(log).putVarint(logs).bytes())
                .handle((reply, failure) ->
                        failure == null ? Optional.of(Json.decode(reply, LogDue.class)) : Optional.empty());
    }
}
