package dev.switchyard.server.http;

import dev.switchyard.core.ledger.Origin;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.ledger.WindowView;
import dev.switchyard.core.rows.Row;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.LedgerClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One tenant's windows over a span of time, and their sum. */
final class UsageRoute {
    /** Over a month of minutes, or five years of hours. */
    private static final int MAX_WINDOWS = 50_000;
    /** A month of hours never waits for a turn. */
    private static final int FEW_WINDOWS = 1000;

    private final LedgerClient ledger;
    private final Settings settings;
    private final Executor renderers;
    private final Turns longSpans = new Turns();

    private record Usage(
            String status,
            boolean sealed,
            List<WindowReply> windows,
            @Nullable Collection<MeterTotal> totals) {}

    UsageRoute(LedgerClient ledger, Settings settings, Executor renderers) {
        this.ledger = ledger;
        this.settings = settings;
        this.renderers = renderers;
    }

    Route route() {
        return Route.get("/v1/tenants/{tenant}/usage", Access.READ, this::get)
                .withQuery("window", "from", "to", "incomplete");
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = Objects.requireNonNull(request.visibleTenant());
        long sizeS = request.windowSizeS("window", settings);
        Instant from = request.time("from");
        Instant to = request.time("to");
        if (to.isBefore(from)) {
            throw Problem.badRequest("'to' is before 'from'");
        }
        long firstS = firstStartFrom(from, sizeS);
        long count = (firstStartFrom(to, sizeS) - firstS) / sizeS;
        if (count > MAX_WINDOWS) {
            throw Problem.badRequest("that is " + count + " windows, and one call reads at most " + MAX_WINDOWS);
        }
        boolean incomplete = request.flag("incomplete");
        Supplier<CompletableFuture<Response>> read = () -> ledger.usage(tenant, new Window(sizeS, firstS), (int) count)
                .thenApplyAsync(views -> render(views, incomplete), renderers);
        return count <= FEW_WINDOWS ? read.get() : longSpans.run(read);
    }

    private static long firstStartFrom(Instant time, long sizeS) {
        return Window.containing(sizeS, time.minusNanos(1).getEpochSecond()).endS();
    }

    private static Response render(List<WindowView> views, boolean incompleteWanted) {
        List<WindowReply> windows = new ArrayList<>();
        boolean allFinal = true;
        boolean allSealed = true;
        for (WindowView view : views) {
            WindowHeader header = WindowReply.headerOf(view, incompleteWanted);
            allFinal &= header != null;
            allSealed &= header != null && header.sealed();
            windows.add(
                    header == null
                            ? WindowReply.pending(
                                    Instant.ofEpochSecond(view.window().startS()))
                            : WindowReply.of(header, view.origin(), false, view.totals()));
        }
        boolean complete = views.stream().noneMatch(view -> view.origin() == Origin.INCOMPLETE);
        String status = !allFinal ? "pending" : complete ? "final" : "incomplete";
        return Response.json(new Usage(status, allSealed && complete, windows, allFinal ? totalsOf(views) : null));
    }

    private static List<MeterTotal> totalsOf(List<WindowView> views) {
        return Row.merged(
                        views.stream().map(view -> view.totals().rows().block()).toList())
                .stream()
                .map(MeterTotal::of)
                .toList();
    }
}
