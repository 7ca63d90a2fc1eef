package dev.switchyard.server.api;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.protocol.Durations;
import dev.switchyard.server.api.reads.FeedCursors;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.PageTurns;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the ledger knows across windows: the feed of changes, shadow comparisons, and its newest windows. */
final class LedgerRoutes {
    /** A page of so few changes needs no turn. */
    private static final int USUAL_CHANGES = 100;

    private final LedgerClient ledger;
    private final ClusterLink link;
    private final FeedCursors cursors;
    private final Executor renderers;
    private final PageTurns turns = new PageTurns();

    private record Changes(List<Change> changes, long next, String cursor) {}

    private record Change(
            long position,
            String cursor,
            String size,
            Instant start,
            long version,
            boolean sealed,
            Instant asOf,
            long epoch) {}

    private record Overview(Instant logTime, List<RecentWindow> windows, List<Epoch> epochs) {}

    private record RecentWindow(String size, Instant start, String status, long version, boolean sealed, long epoch) {}

    LedgerRoutes(LedgerClient ledger, ClusterLink link, FeedCursors cursors, Executor renderers) {
        this.cursors = cursors;
        this.ledger = ledger;
        this.link = link;
        this.renderers = renderers;
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/changes", Access.READ, this::changes).withQuery("after", "limit", "wait"),
                Route.get("/v1/comparisons", Access.READ_ALL, this::comparisons)
                        .withQuery("version", "meter", "tenant"),
                Route.get(
                        "/v1/ledger",
                        Access.READ,
                        request -> ledger.summary().thenApplyAsync(this::overview, renderers)));
    }

    private CompletableFuture<Response> changes(Request request) {
        int limit = (int) request.number("limit", 1, 10_000, USUAL_CHANGES);
        return cursors.start(request.optional("after"))
                .thenCompose(start -> limit <= USUAL_CHANGES
                        ? changes(start, limit, request.waitTime())
                        : turns.afterNews(
                                request,
                                wait -> ledger.changes(start.position(), 1, wait),
                                () -> changes(start, limit, Duration.ZERO)));
    }

    private CompletableFuture<Response> changes(FeedCursors.Start start, int limit, Duration wait) {
        return ledger.changes(start.position(), limit, wait)
                .thenApplyAsync(
                        headers -> {
                            long next = headers.isEmpty()
                                    ? start.position()
                                    : headers.get(headers.size() - 1).position();
                            List<Change> changes = headers.stream()
                                    .map(header -> change(header, start))
                                    .toList();
                            return Response.json(
                                    new Changes(changes, next, start.cursors().apply(next)));
                        },
                        renderers);
    }

    private static Change change(WindowHeader header, FeedCursors.Start start) {
        return new Change(
                header.position(),
                start.cursors().apply(header.position()),
                Durations.format(header.window().sizeS()),
                Instant.ofEpochSecond(header.window().startS()),
                header.version(),
                header.sealed(),
                Instant.ofEpochSecond(header.asOfS()),
                header.epoch());
    }

    private CompletableFuture<Response> comparisons(Request request) {
        String version = request.optional("version");
        String meter = request.optional("meter");
        String tenant = request.optional("tenant");
        return ledger.summary()
                .thenApplyAsync(
                        summary -> {
                            List<Comparison> comparisons = Stream.concat(
                                            summary.comparisons().stream(), summary.sealing().comparisons().stream())
                                    .filter(comparison -> version == null || involves(comparison, version))
                                    .sorted(Comparator.comparingLong(Comparison::asOfS))
                                    .map(comparison -> comparison.narrowedTo(tenant, meter))
                                    .toList();
                            return Response.json(Map.of("comparisons", comparisons));
                        },
                        renderers);
    }

    private boolean involves(Comparison comparison, String version) {
        GuardTerms guard =
                link.timeline().routing().at(comparison.window().startS()).guard();
        return comparison.version().equals(version)
                || (guard != null && guard.candidate().equals(version));
    }

    private Response overview(LedgerSummary summary) {
        List<RecentWindow> windows =
                summary.recent().stream().map(LedgerRoutes::recent).toList();
        Set<Long> used = windows.stream().map(RecentWindow::epoch).collect(Collectors.toSet());
        List<Epoch> epochs = link.timeline().routing().epochs().stream()
                .filter(epoch -> used.contains(epoch.number()))
                .toList();
        return Response.json(new Overview(Instant.ofEpochSecond(summary.timeS()), windows, epochs));
    }

    private static RecentWindow recent(LedgerSummary.WindowState state) {
        return new RecentWindow(
                Durations.format(state.window().sizeS()),
                Instant.ofEpochSecond(state.window().startS()),
                state.incomplete() ? "incomplete" : state.version() == 0 ? "pending" : "final",
                state.version(),
                state.sealed() && !state.incomplete(),
                state.epoch());
    }
}
