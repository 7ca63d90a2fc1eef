package dev.switchyard.server.audit;

import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.transport.GroupCaller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Says whether every event that has been answered {@code adjusted} is in the adjustments, as an invoice needs. */
public final class BacklogRoute {
    private record Backlog(int logsBehind) {}

    private BacklogRoute() {}

    public static Route of(RemoteLedger ledger, GroupCaller caller, Executor pool) {
        Replays replays = new Replays(caller, pool);
        return Route.get(
                "/v1/adjustments/backlog",
                Access.READ,
                request -> ledger.adjustments()
                        .cut()
                        .thenCompose(cut -> logsBehind(replays, cut.cursors().size()))
                        .thenApply(behind -> Response.json(new Backlog(behind))));
    }

    private static CompletableFuture<Integer> logsBehind(Replays replays, int logs) {
        return IntStream.range(0, logs)
                .mapToObj(log -> replays.hasRecorded(log).thenApply(recorded -> recorded ? 0 : 1))
                .reduce(CompletableFuture.completedFuture(0), (some, more) -> some.thenCombine(more, Integer::sum));
    }
}
