package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.Tiling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The call behind {@code switchyard export --period}: part of some sealed windows, added up with their adjustments, in stored
 * form. Unlike JSON, that merges for every aggregate.
 */
public final class AdjustedRowsRoute {
    /** A reply covers a sixteenth of a window at most. */
    private static final int MAX_BUCKETS = 256;

    private static final int MAX_WINDOWS = 256;

    private final RemoteLedger ledger;
    private final Settings settings;
    private final PartlyRestored partlyRestored;

    public AdjustedRowsRoute(RemoteLedger ledger, Settings settings) {
        this.ledger = ledger;
        this.settings = settings;
        partlyRestored = new PartlyRestored(ledger, settings);
    }

    public List<Route> routes(RowReads reads) {
        return List.of(rowsRoute(reads), levelsRoute(reads));
    }

    private Route rowsRoute(RowReads reads) {
        return Route.get("/v1/windows/{size}/{start}/adjusted-rows", Access.READ, request -> read(request, reads))
                .withQuery(
                        "tenant",
                        "buckets",
                        "windows",
                        "most_bytes",
                        "incomplete",
                        "through",
                        "restatements",
                        "without_levels");
    }

    /** For {@code export --window} and the sink: each window's levels. */
    private Route levelsRoute(RowReads reads) {
        return Route.get("/v1/windows/{size}/{start}/levels", Access.READ, request -> {
                    WindowRun all = windows(request);
                    WindowLevelsQuery query = new WindowLevelsQuery(
                            all, rows(request), request.flag("unsealed"), request.flag("incomplete"));
                    WantedLevels wanted = levels(request, all, (int) all.count());
                    return requireOwnBound(request)
                            .thenCompose(own -> requireFlawless(query))
                            .thenCompose(fit -> reads.answer(request, wanted, () -> query));
                })
                .withQuery("tenant", "buckets", "windows", "unsealed", "incomplete", "through", "restatements");
    }

    private CompletableFuture<Void> requireFlawless(WindowLevelsQuery query) {
        return query.incompleteWanted()
                ? CompletableFuture.completedFuture(null)
                : ledger.invoiceStanding(new InvoiceStanding.Query(query.rows().tenant(), query.runs()))
                        .thenAccept(UsageTotals::requireFlawless);
    }

    /** Another cluster's position would leave out all adjustments that this one numbers higher. One past the newest leaves out none. */
    private CompletableFuture<?> requireOwnBound(Request request) {
        long through = request.number("through", 0, Long.MAX_VALUE, 0);
        if (through == 0) {
            return CompletableFuture.completedFuture(null);
        }
        RemoteAdjustments adjustments = ledger.adjustments();
        return adjustments
                .page(through, null, 1, Duration.ZERO)
                .thenAccept(own -> {})
                .exceptionallyCompose(failure -> adjustments
                        .cut()
                        .thenCompose(cut -> through >= cut.newest()
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure)));
    }

    private static WantedLevels levels(Request request, WindowRun all, int cells) {
        Corrected corrected = new Corrected(
                request.number("through", 0, Long.MAX_VALUE, Long.MAX_VALUE),
                request.number("restatements", 0, Long.MAX_VALUE, Long.MAX_VALUE));
        return new WantedLevels(List.of(all), cells, corrected, null, 0);
    }

    private static Selection rows(Request request) {
        BucketSet buckets = WindowRoutes.buckets(request.optional("buckets"));
        Selection rows = new Selection(request.visibleTenant(), buckets);
        if (rows.tenant() == null && (buckets == null || buckets.stream().count() > MAX_BUCKETS)) {
            throw Problem.badRequest("give a 'tenant', or a range of up to " + MAX_BUCKETS + " 'buckets'");
        }
        return rows;
    }

    private WindowRun windows(Request request) {
        Window window = request.window(settings);
        return new WindowRun(
                window.sizeS(),
                window.startS(),
                window.startS() + window.sizeS() * request.number("windows", 1, MAX_WINDOWS, 1));
    }

    private CompletableFuture<Response> read(Request request, RowReads reads) {
        WindowRun all = windows(request);
        Selection rows = rows(request);
        if (request.optional("through") == null) {
            throw Problem.badRequest("give the position of /v1/invoice-standing as 'through'");
        }
        long mostBytes = request.number("most_bytes", 0, Long.MAX_VALUE, Long.MAX_VALUE);
        long throughPosition = request.number("through", 0, Long.MAX_VALUE, Long.MAX_VALUE);
        WantedLevels levels = request.flag("without_levels") ? null : levels(request, all, 1);
        boolean incomplete = request.flag("incomplete");
        CompletableFuture<Tiling> tiled = requireOwnBound(request)
                .thenCompose(own -> incomplete
                        ? partlyRestored.tile(List.of(all))
                        : CompletableFuture.completedFuture(Tiling.of(List.of(all))));
        return tiled.thenCompose(tiling -> reads.answer(
                request,
                levels,
                () -> new AdjustedSumQuery(
                        tiling, rows, mostBytes, incomplete, reads.adjustments(tiling, rows, throughPosition))));
    }
}
