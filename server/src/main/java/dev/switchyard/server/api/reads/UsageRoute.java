package dev.switchyard.server.api.reads;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One tenant's windows over a span of time, and their sum. */
public final class UsageRoute {
    /** Over a month of minutes, or five years of hours. */
    private static final int MAX_WINDOWS = 50_000;

    private final Settings settings;
    private final LedgerClient ledger;
    private final RowReads reads;

    public UsageRoute(Settings settings, LedgerClient ledger, RowReads reads) {
        this.settings = settings;
        this.ledger = ledger;
        this.reads = reads;
    }

    public Route route() {
        return Route.get("/v1/tenants/{tenant}/usage", Access.READ, this::get)
                .withQuery("window", "from", "to", "incomplete");
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = Objects.requireNonNull(request.visibleTenant());
        long sizeS = request.windowSizeS("window", settings);
        long fromS = boundaryS(request, "from", sizeS);
        long toS = boundaryS(request, "to", sizeS);
        if (toS < fromS) {
            throw Problem.badRequest("'to' is before 'from'");
        }
        long count = (toS - fromS) / sizeS;
        if (count > MAX_WINDOWS) {
            throw Problem.badRequest("that is " + count + " windows, and one call reads at most " + MAX_WINDOWS);
        }
        Window first = new Window(sizeS, fromS);
        boolean incomplete = request.flag("incomplete");
        return ledger.adjustmentsOf(tenant, first, (int) count).thenCompose(found -> {
            List<AdjustmentBlock> adjustments = found.orElseThrow(() ->
                    Problem.badRequest("this span has more adjustments than one call reads; ask for a shorter one"));
            return reads.answer(
                    request,
                    () -> new UsageQuery(
                            first, (int) count, Selection.of(tenant), incomplete, AdjustedRows.byWindow(adjustments)));
        });
    }

    /** A bound that was moved to fit would give a sealed total for a span that nobody asked for. */
    private static long boundaryS(Request request, String name, long sizeS) {
        Instant time = request.time(name);
        Window around = Window.containing(sizeS, time.getEpochSecond());
        Instant before = Instant.ofEpochSecond(around.startS());
        if (!time.equals(before)) {
            throw Problem.badRequest("'%s' is %s, which is not a boundary of %s windows; the nearest are %s and %s"
                    .formatted(name, time, Durations.format(sizeS), before, Instant.ofEpochSecond(around.endS())));
        }
        return around.startS();
    }
}
