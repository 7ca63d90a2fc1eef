package dev.switchyard.server.http;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.ledger.WindowView;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The call behind {@code switchyard export --period}: part of a sealed window with its adjustments added, in stored
 * form. Unlike JSON, that merges for every aggregate.
 */
public final class AdjustedRowsRoute {
    /** A reply is held whole, so it covers a sixteenth of a window at most. */
    private static final int MAX_BUCKETS = 256;

    private final RemoteLedger ledger;
    private final Settings settings;
    private final Turns turns = new Turns();

    public AdjustedRowsRoute(RemoteLedger ledger, Settings settings) {
        this.ledger = ledger;
        this.settings = settings;
    }

    public Route route() {
        return Route.get("/v1/windows/{size}/{start}/adjusted-rows", Access.READ, this::read)
                .withQuery("tenant", "buckets");
    }

    private CompletableFuture<Response> read(Request request) {
        Window window = request.window(settings);
        BucketSet buckets = WindowRoutes.buckets(request.optional("buckets"));
        Selection rows = new Selection(request.visibleTenant(), buckets);
        if (rows.tenant() == null && (buckets == null || buckets.stream().count() > MAX_BUCKETS)) {
            throw Problem.badRequest("give a 'tenant', or a range of up to " + MAX_BUCKETS + " 'buckets'");
        }
        RemoteAdjustments.Span span = new RemoteAdjustments.Span(window, window.endS(), rows, 0, Long.MAX_VALUE);
        return turns.run(() -> ledger.window(window, rows, Duration.ZERO)
                .thenCombineAsync(
                        ledger.adjustments().blocks(span),
                        (view, blocks) -> render(
                                view,
                                blocks.orElseThrow(
                                        () -> new Problem(413, "too many adjustments: ask for fewer buckets")))));
    }

    private static Response render(WindowView view, List<AdjustmentBlock> adjustments) {
        WindowHeader header = WindowReply.headerOf(view, false);
        if (header == null || !header.sealed()) {
            throw new Problem(409, "the window " + view.window() + " is not sealed");
        }
        Bytes rows = view.totals().rows().block();
        if (!adjustments.isEmpty()) {
            RowTable table = new RowTable();
            table.addAll(rows);
            adjustments.forEach(block -> table.addAll(block.rows()));
            rows = table.encode();
        }
        return Response.of(200, "application/octet-stream", rows);
    }
}
