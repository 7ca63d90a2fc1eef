package dev.switchyard.server.ingest.refused;

import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.PageTurns;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/late-events} and {@code GET /v1/refused-events}. */
public final class RefusalRoutes {
    private interface Lister {
        CompletableFuture<?> list(Request request, @Nullable String after, int limit);
    }

    private RefusalRoutes() {}

    public static List<Route> of(Refusals refusals) {
        RefusalListing listing = refusals.listing();
        PageTurns turns = new PageTurns();
        return List.of(
                route(
                                "/v1/late-events",
                                turns,
                                (request, after, limit) -> listing.late(
                                        request.visibleTenant(), after, limit, request.flag("allow_empty")))
                        .withQuery("tenant", "after", "limit", "allow_empty"),
                route(
                                "/v1/refused-events",
                                turns,
                                (request, after, limit) -> listing.invalidOrEarly(
                                        request.visibleTenant(), Access.READ_ALL.allows(request.grant()), after, limit))
                        .withQuery("tenant", "after", "limit"));
    }

    private static Route route(String path, PageTurns turns, Lister lister) {
        return Route.get(path, Access.READ, request -> turns.run(request, () -> list(lister, request)));
    }

    private static CompletableFuture<Response> list(Lister lister, Request request) {
        int limit = (int) request.number("limit", 1, 10_000, 1_000);
        try {
            return lister.list(request, request.optional("after"), limit).thenApplyAsync(Response::json);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }
}
