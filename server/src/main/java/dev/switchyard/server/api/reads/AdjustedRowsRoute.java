package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.WindowRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The call behind {@code switchyard export --period}: part of a sealed window with its adjustments added, in stored
 * form. Unlike JSON, that merges for every aggregate.
 */
public final class AdjustedRowsRoute {
    /** Its adjustments are held whole, so a reply covers a sixteenth of a window at most. */
    private static final int MAX_BUCKETS = 256;

    private final RemoteLedger ledger;
    private final Settings settings;

    public AdjustedRowsRoute(RemoteLedger ledger, Settings settings) {
        this.ledger = ledger;
        this.settings = settings;
    }

    public Route route(RowReads reads) {
        return Route.get("/v1/windows/{size}/{start}/adjusted-rows", Access.READ, request -> read(request, reads))
                .withQuery("tenant", "buckets");
    }

    private CompletableFuture<Response> read(Request request, RowReads reads) {
        Window window = request.window(settings);
        BucketSet buckets = WindowRoutes.buckets(request.optional("buckets"));
        Selection rows = new Selection(request.visibleTenant(), buckets);
        if (rows.tenant() == null && (buckets == null || buckets.stream().count() > MAX_BUCKETS)) {
            throw Problem.badRequest("give a 'tenant', or a range of up to " + MAX_BUCKETS + " 'buckets'");
        }
        RemoteAdjustments.Span span = new RemoteAdjustments.Span(window, window.endS(), rows, 0, Long.MAX_VALUE);
        return ledger.adjustments()
                .blocks(span)
                .thenCompose(blocks -> reads.answer(
                        request,
                        () -> new Query(
                                window,
                                rows,
                                new AdjustedRows(blocks.orElseThrow(
                                        () -> new Problem(413, "too many adjustments: ask for fewer buckets"))))));
    }

    private record Query(Window first, Selection rows, AdjustedRows adjusted) implements RowReads.Query {
        @Override
        public List<WindowRun> runs() {
            return List.of(WindowRun.of(first));
        }

        @Override
        public String contentType() {
            return "application/octet-stream";
        }

        @Override
        public void sort(int window, Bytes block, RowSorter sorter) {
            sorter.add(0, adjusted.unchanged(block));
        }

        @Override
        public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
            WindowHeader header = WindowReply.headerOf(windows.get(0).rows(), false);
            if (header == null || !header.sealed()) {
                throw new Problem(409, "the window " + first + " is not sealed");
            }
            sorted.add(0, adjusted.changed());
            return sorted.pages().map(Page::rows);
        }
    }
}
