package dev.switchyard.server.api.reads;

import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.PageTurns;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteAdjustments;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code GET /v1/adjustments}. */
public final class AdjustmentsRoute {
    private final RemoteAdjustments ledger;
    private final Executor renderers;
    private final PageTurns turns = new PageTurns();

    private AdjustmentsRoute(RemoteAdjustments ledger, Executor renderers) {
        this.ledger = ledger;
        this.renderers = renderers;
    }

    public static Route of(RemoteAdjustments ledger, Executor renderers) {
        return Route.get("/v1/adjustments", Access.READ, new AdjustmentsRoute(ledger, renderers)::get)
                .withQuery("after", "tenant", "limit", "wait");
    }

    private CompletableFuture<Response> get(Request request) {
        long after = request.number("after", 0, Long.MAX_VALUE, 0);
        String tenant = request.visibleTenant();
        int limit = (int) request.number("limit", 1, 10_000, 1_000);
        return turns.afterNews(
                request,
                wait -> ledger.page(after, tenant, 1, wait),
                () -> ledger.page(after, tenant, limit, Duration.ZERO).thenApplyAsync(Response::json, renderers));
    }
}
