package dev.switchyard.server.api.reads;

import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.ledger.WholeStanding;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Says whether a span's adjusted totals are fit for an invoice, and as of which adjustment. An export reads through that one. */
public record InvoiceStandingRoute(RemoteLedger ledger, Settings settings) {
    public Route route() {
        return Route.get("/v1/invoice-standing", Access.READ, this::get)
                .withQuery("tenant", "from", "to", "window", "incomplete");
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = request.visibleTenant();
        return runs(request)
                .thenCompose(runs -> new WholeStanding(ledger, settings).of(new InvoiceStanding.Query(tenant, runs)))
                .thenApply(Response::json);
    }

    private CompletableFuture<List<WindowRun>> runs(Request request) {
        if (request.optional("window") != null) {
            return CompletableFuture.completedFuture(
                    List.of(UsageRoute.span(request, request.windowSizeS("window", settings))));
        }
        WindowRun span = UsageRoute.span(request, settings.smallestS());
        List<WindowRun> largest = WindowRun.tiles(span.fromS(), span.toS(), settings.windowsS());
        return request.flag("incomplete")
                ? new PartlyRestored(ledger, settings).tile(largest).thenApply(Tiling::runs)
                : CompletableFuture.completedFuture(largest);
    }
}
