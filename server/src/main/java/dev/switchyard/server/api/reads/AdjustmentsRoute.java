package dev.switchyard.server.api.reads;

import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.PageTurns;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteAdjustments;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/adjustments}. */
public final class AdjustmentsRoute {
    private final RemoteAdjustments ledger;
    private final FeedCursors cursors;
    private final Executor renderers;
    private final PageTurns turns = new PageTurns();

    private record Page(List<Adjustment> adjustments, long next, String cursor) {}

    private AdjustmentsRoute(RemoteAdjustments ledger, FeedCursors cursors, Executor renderers) {
        this.cursors = cursors;
        this.ledger = ledger;
        this.renderers = renderers;
    }

    public static Route of(RemoteAdjustments ledger, FeedCursors cursors, Executor renderers) {
        return Route.get("/v1/adjustments", Access.READ, new AdjustmentsRoute(ledger, cursors, renderers)::get)
                .withQuery("after", "tenant", "limit", "wait");
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = request.visibleTenant();
        int limit = (int) request.number("limit", 1, 10_000, 1_000);
        return cursors.start(request.optional("after"))
                .thenCompose(start -> turns.afterNews(
                        request,
                        wait -> ledger.page(start.position(), tenant, 1, wait),
                        () -> page(start, tenant, limit)));
    }

    private CompletableFuture<Response> page(FeedCursors.Start start, @Nullable String tenant, int limit) {
        return ledger.page(start.position(), tenant, limit, Duration.ZERO)
                .thenApplyAsync(
                        page -> Response.json(new Page(
                                page.adjustments(), page.next(), start.cursors().apply(page.next()))),
                        renderers);
    }
}
