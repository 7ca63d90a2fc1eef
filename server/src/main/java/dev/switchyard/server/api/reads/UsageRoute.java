package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.CalendarPeriod;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.PeriodStanding;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.transport.Futures;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One tenant's totals over a span of time: with each window of one size, or from the largest windows that fit. */
public final class UsageRoute {
    /** Over a month of minutes, or five years of hours. */
    private static final int MAX_WINDOWS = 50_000;

    private final Settings settings;
    private final LedgerClient ledger;
    private final RowReads reads;
    private final LongSupplier logTimeS;
    private final PartlyRestored partlyRestored;

    public UsageRoute(Settings settings, LedgerClient ledger, RowReads reads, Supplier<Timeline> timeline) {
        this.settings = settings;
        this.ledger = ledger;
        this.reads = reads;
        logTimeS = () -> timeline.get().timeS();
        partlyRestored = new PartlyRestored(ledger, settings);
    }

    /** The second is for browsers, which cannot put the names "." and ".." in a path. */
    public List<Route> routes() {
        return List.of(
                Route.get("/v1/tenants/{tenant}/usage", Access.READ, this::get)
                        .withQuery("window", "from", "to", "period", "zone", "so_far", "incomplete"),
                Route.get("/v1/usage", Access.READ, this::get)
                        .withQuery("tenant", "window", "from", "to", "period", "zone", "so_far", "incomplete"));
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = request.visibleTenant();
        if (tenant == null) {
            throw Problem.badRequest("give a 'tenant'");
        }
        boolean listed = request.optional("window") != null;
        long sizeS = listed ? request.windowSizeS("window", settings) : settings.smallestS();
        WindowRun span = span(request, sizeS);
        boolean incomplete = request.flag("incomplete");
        boolean soFar = request.flag("so_far");
        if (listed && soFar) {
            throw Problem.badRequest("'so_far' uses windows of every size, so leave 'window' out");
        }
        if (listed) {
            return answer(
                    request,
                    Tiling.of(List.of(span)),
                    (int) span.count(),
                    totals -> new UsageQuery(span, Selection.of(tenant), incomplete, totals));
        }
        PeriodQuery.Asked asked = new PeriodQuery.Asked(tenant, span.fromS(), span.toS(), soFar, incomplete);
        return soFar
                ? endSoFarS(span).thenCompose(endS -> period(request, asked, endS))
                : period(request, asked, span.toS());
    }

    /** This node's log time may be old, so the span ends early only where the ledger confirms that it is pending. */
    private CompletableFuture<Long> endSoFarS(WindowRun span) {
        long guessS = closedS(logTimeS.getAsLong());
        if (guessS >= span.toS()) {
            return CompletableFuture.completedFuture(span.toS());
        }
        Window next = new Window(settings.smallestS(), Math.max(span.fromS(), guessS));
        return ledger.window(next, Selection.NONE, Duration.ZERO)
                .thenCompose(view -> view.header() == null && !view.expired()
                        ? CompletableFuture.completedFuture(guessS)
                        : ledger.summary().thenApply(summary -> Math.min(span.toS(), closedS(summary.timeS()))));
    }

    /** The end of the last smallest window that can be final at that log time. */
    private long closedS(long timeS) {
        return Window.containing(settings.smallestS(), timeS - settings.graceS())
                .startS();
    }

    /** Each try that meets a pending window is followed by one with smaller windows in its place, or none. */
    private CompletableFuture<Response> period(Request request, PeriodQuery.Asked asked, long throughS) {
        List<WindowRun> runs = WindowRun.tiles(asked.fromS(), throughS, settings.windowsS());
        return tiled(request, asked, Tiling.of(runs), settings.smallestS())
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof PeriodQuery.StillPending pending
                        ? period(request, asked, pending.endS - settings.smallestS())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Response> tiled(
            Request request, PeriodQuery.Asked asked, Tiling tiling, long undividedS) {
        return answer(request, tiling, 0, totals -> new PeriodQuery(asked, tiling, undividedS, totals))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof PeriodQuery.Divisible
                        ? partlyRestored
                                .tile(tiling.runs())
                                .thenCompose(divided -> tiled(request, asked, divided, Long.MAX_VALUE))
                        : CompletableFuture.failedFuture(failure));
    }

    /** @param group the sorter's group for the totals */
    private CompletableFuture<Response> answer(
            Request request, Tiling tiling, int group, Function<UsageTotals, RowReads.Query> query) {
        List<WindowRun> runs = tiling.runs();
        long count = runs.stream().mapToLong(WindowRun::count).sum();
        if (count > MAX_WINDOWS) {
            throw Problem.badRequest("that is " + count + " windows, and one call reads at most " + MAX_WINDOWS);
        }
        String tenant = Objects.requireNonNull(request.visibleTenant());
        Function<Boolean, CompletableFuture<Response>> read =
                awaits -> (awaits ? awaitBackfills(tenant) : CompletableFuture.completedFuture(true))
                        .thenCompose(recorded -> standing(tenant, tiling))
                        .thenCompose(said -> reads.answer(
                                request,
                                levels(tiling, group, said.standing()),
                                () -> query.apply(new UsageTotals(
                                        group,
                                        adjustments(tenant, tiling, said.standing()),
                                        said.standing(),
                                        said.fixedThroughS(),
                                        awaits))));
        // This node's log time only saves a second read: it may be behind the ledger's.
        boolean seemsSealed =
                !runs.isEmpty() && runs.get(runs.size() - 1).toS() + settings.latenessS() < logTimeS.getAsLong();
        return read.apply(seemsSealed)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof UsageTotals.BackfillsUnchecked
                        ? read.apply(true)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A bucket can be held with none of its backfills left, so the logs have the last word. */
    private CompletableFuture<PeriodStanding> standing(String tenant, Tiling tiling) {
        return reads.standing(tenant, tiling)
                .thenCompose(said -> said.standing().awaitsBackfills()
                        ? ledger.hasBackfillsOf(tenant).thenApply(recorded -> recorded ? said.awaitingNothing() : said)
                        : CompletableFuture.completedFuture(said));
    }

    /** Null if the cluster has none. A period's windows are the largest that fit, though the tiling may divide incomplete ones. */
    private @Nullable WantedLevels levels(Tiling tiling, int group, InvoiceStanding standing) {
        Long restatements = standing.restatements();
        List<WindowRun> runs = tiling.runs();
        if (restatements == null || runs.isEmpty()) {
            return null;
        }
        List<WindowRun> windows = group > 0
                ? runs
                : WindowRun.tiles(runs.get(0).fromS(), runs.get(runs.size() - 1).toS(), settings.windowsS());
        return new WantedLevels(windows, 1, new Corrected(standing.position(), restatements), group, group + 1);
    }

    private CompletableFuture<Boolean> awaitBackfills(String tenant) {
        return ledger.hasBackfillsOf(tenant).thenApply(recorded -> {
            if (!recorded) {
                throw new Problem(
                        503,
                        "some backfilled events, which may be this tenant's, are not adjustments yet;"
                                + " ask again, and see in status whether a job is stuck on one");
            }
            return recorded;
        });
    }

    private SpanAdjustments adjustments(String tenant, Tiling tiling, InvoiceStanding standing) {
        return reads.adjustments(tiling, Selection.of(tenant), standing.position());
    }

    static WindowRun span(Request request, long sizeS) {
        CalendarPeriod named = namedPeriod(request);
        long fromS = boundaryS("from", named == null ? request.time("from") : named.from(), sizeS);
        long toS = boundaryS("to", named == null ? request.time("to") : named.to(), sizeS);
        if (toS < fromS) {
            throw Problem.badRequest("'to' is before 'from'");
        }
        return new WindowRun(sizeS, fromS, toS);
    }

    private static @Nullable CalendarPeriod namedPeriod(Request request) {
        String period = request.optional("period");
        String zone = request.optional("zone");
        if (period == null ? zone != null : request.optional("from") != null || request.optional("to") != null) {
            throw Problem.badRequest("give either 'period' and its 'zone', or 'from' and 'to'");
        }
        try {
            // The plus sign of an offset arrives as a space when a query is typed by hand.
            return period == null
                    ? null
                    : CalendarPeriod.named(period, zone == null ? ZoneOffset.UTC : ZoneId.of(zone.replace(' ', '+')));
        } catch (DateTimeException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }

    /** A bound that was moved to fit would give a sealed total for a span that nobody asked for. */
    private static long boundaryS(String name, Instant time, long sizeS) {
        Window around = Window.containing(sizeS, time.getEpochSecond());
        Instant before = Instant.ofEpochSecond(around.startS());
        if (!time.equals(before)) {
            throw Problem.badRequest("'%s' is %s, which is not a boundary of %s windows; the nearest are %s and %s"
                    .formatted(name, time, Durations.format(sizeS), before, Instant.ofEpochSecond(around.endS())));
        }
        return around.startS();
    }
}
