package dev.switchyard.server.audit;

import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.transport.GroupCaller;
import java.util.concurrent.Executor;

/** Says whether every event that has been answered {@code adjusted} is in the adjustments, as an invoice needs. */
public final class BacklogRoute {
    private record Backlog(int logsBehind) {}

    private BacklogRoute() {}

    public static Route of(RemoteLedger ledger, GroupCaller caller, Executor pool) {
        return Route.get("/v1/adjustments/backlog", Access.READ, request -> {
                    String tenant = request.visibleTenant();
                    return (tenant == null
                                    ? ledger.backlog().logsBehind()
                                    : ledger.backlog().logsBehind(tenant))
                            .thenApply(behind -> Response.json(new Backlog(behind)));
                })
                .withQuery("tenant");
    }
}
