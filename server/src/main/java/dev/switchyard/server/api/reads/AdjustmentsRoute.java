package dev.switchyard.server.api.reads;

import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteAdjustments;
import java.util.concurrent.Executor;

/** {@code GET /v1/adjustments}. */
public final class AdjustmentsRoute {
    private AdjustmentsRoute() {}

    public static Route of(RemoteAdjustments ledger, Executor renderers) {
        return Route.get(
                        "/v1/adjustments",
                        Access.READ,
                        request -> ledger.page(
                                        request.number("after", 0, Long.MAX_VALUE, 0),
                                        request.visibleTenant(),
                                        (int) request.number("limit", 1, 10_000, 1_000),
                                        request.waitTime())
                                .thenApplyAsync(Response::json, renderers))
                .withQuery("after", "tenant", "limit", "wait");
    }
}
