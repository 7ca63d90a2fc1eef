package dev.switchyard.server.audit;

import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.restate.RestateProgress;
import dev.switchyard.core.restate.RestateReport;
import dev.switchyard.core.restate.Restatement;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.api.reads.InvoiceStandingRoute;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.transport.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@code POST /v1/restate}. It starts long work. Before the third cluster version, a node runs one at a time within its call. */
public final class RestateRoute {
    /** Over a month of minutes. */
    private static final int MAX_WINDOWS = 50_000;

    /** Log time may stand still. */
    private static final Duration TICK_PATIENCE = Duration.ofSeconds(5);

    private final RemoteRestating node;
    private final LongSupplier seenLogTimeS;
    private final WorkDesk desk;
    private final WorkRoutes work;
    private final Executor threads;
    private final Semaphore turn = new Semaphore(1);

    /**
     * @param seenLogTimeS a log time from no later than the arrival of a request that was just read
     * @param threads run the checks, and before the third cluster version the restatements, as the node's caller
     */
    public RestateRoute(WorkDesk desk, WorkRoutes work, LongSupplier seenLogTimeS, Executor threads) {
        node = desk.node;
        this.desk = desk;
        this.work = work;
        this.seenLogTimeS = seenLogTimeS;
        this.threads = threads;
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/restate", Access.OPERATE, this::post)
                        .withQuery(
                                "from",
                                "to",
                                "tenant",
                                "with",
                                "dry_run",
                                "end_levels",
                                "log_time",
                                "no_wait",
                                "keep_rows"),
                Route.get(
                        "/v1/restate",
                        Access.OPERATE,
                        request -> node.ledger.adjustments().cut().thenApply(RestateRoute::underWay)),
                Route.post("/v1/restate/abandon", Access.OPERATE, this::abandon)
                        .withQuery("from", "to", "tenant", "log_time"),
                Route.post("/v1/restate/later-backfills", Access.OPERATE, this::handOver)
                        .withQuery("from", "to", "tenant", "owner", "with", "log_time"),
                new ConfirmLevelsRoute(node.ledger, node.settings()).route(),
                new InvoiceStandingRoute(node.ledger, node.settings()).route());
    }

    private static Response underWay(Cut cut) {
        return Response.json(cut.drafts().stream()
                .flatMap(draft -> RestateProgress.of(draft).stream())
                .toList());
    }

    /** @param pieces changes whenever the span's totals do */
    private record RestatedSpan(long fromS, long untilS, long pieces, boolean finished) {}

    private static Response spans(Cut cut) {
        return Response.json(Stream.concat(
                        cut.ownHeads().stream()
                                .filter(head -> !head.onlyBackfills())
                                .map(head -> new RestatedSpan(head.fromS(), head.untilS(), head.number(), true)),
                        cut.due().stream()
                                .map(Order::target)
                                .map(span -> new RestatedSpan(span.fromS(), span.untilS(), 0, false)))
                .toList());
    }

    /** For a run that failed, and whose events the log no longer holds. Without it, exports would wait for ever. */
    private CompletableFuture<Response> abandon(Request request) {
        Revise.Asked asked = new Revise.Asked(target(request), "", sentS(request));
        Cells cells = asked.target().cells(node.settings().windowsS());
        return afterItsSecond(asked.sentS())
                .thenCompose(passed -> node.ledger.adjustments().revise(new Revise.Abandon(asked)))
                .thenApply(cut -> {
                    Restatement.requireNoWiderRival(asked, cut);
                    if (cut.drafts().stream().anyMatch(draft -> draft.rivals(asked))) {
                        throw new Problem(
                                409,
                                "nothing was abandoned: a `restate` of these windows is taking effect already, or a later one came first. Once it has ended, restate them with the version that you want");
                    }
                    if (cut.due().stream()
                            .anyMatch(order -> order.recompute() == null
                                    && order.levelPatch() == null
                                    && order.cells().meets(cells))) {
                        throw new Problem(
                                409,
                                "a later `restate` of these windows came first; run it again if it is still wanted");
                    }
                    return spans(cut);
                })
                .exceptionallyCompose(RestateRoute::explained);
    }

    /** Never 0, which means undated. A dry run can undo nothing, so it need not say when it was sent. */
    private long sentS(Request request) {
        if (request.optional("log_time") != null) {
            return Math.max(1, request.time("log_time").getEpochSecond());
        }
        if (request.flag("dry_run")) {
            return Math.max(1, seenLogTimeS.getAsLong());
        }
        throw new Problem(
                428,
                "add log_time= with the `log_time` from /v1/status, so that this call cannot undo a later one if it is held up on its way");
    }

    private CompletableFuture<Response> post(Request request) {
        Target target = target(request);
        long windows = target.span().sizeS() / node.settings().smallestS();
        if (windows > MAX_WINDOWS) {
            throw Problem.badRequest("that is " + windows + " windows, and one call restates at most " + MAX_WINDOWS);
        }
        Restatement restatement = restatement(request);
        boolean dryRun = request.flag("dry_run");
        boolean mayEndLevels = request.flag("end_levels");
        long sentS = sentS(request);
        work.requireServed(request);
        if (request.flag("keep_rows") && !dryRun) {
            throw Problem.badRequest("'keep_rows' needs dry_run=true");
        }
        Supplier<Restatement.Checked> check = () -> restatement.check(target, dryRun, mayEndLevels, sentS);
        return node.requireSameKeys(restatement, target)
                .thenCompose(same -> dryRun ? CompletableFuture.completedFuture(null) : afterItsSecond(sentS))
                .thenCompose(passed -> node.hasLongWork()
                        ? asLongWork(request, restatement, check)
                        : inTurn(() -> inOneCall(request, restatement, check.get())));
    }

    private CompletableFuture<Response> asLongWork(
            Request request, Restatement restatement, Supplier<Restatement.Checked> check) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Restatement.Checked checked = check.get();
                            // Or hours of work could end in that refusal. Only control knows whether it has just
                            // loaded.
                            if (!checked.dryRun() && node.seemsLoading(restatement.version())) {
                                restatement.keepBuildNow(checked);
                            }
                            Work.Kind kind = checked.dryRun() ? Work.Kind.DRY_RUN : Work.Kind.RESTATE;
                            Work.Asked asked = desk.asked(request, kind, checked.target(), restatement.build());
                            return desk.adopt(restatement.start(checked, asked), asked);
                        },
                        threads)
                .exceptionallyCompose(RestateRoute::explained)
                .thenCompose(started -> work.reply(request, started));
    }

    private static RestateReport inOneCall(Request request, Restatement restatement, Restatement.Checked checked) {
        RestateReport report = restatement.run(checked);
        if (!request.isAllowed().getAsBoolean()) {
            throw Obstacle.unsure(RemoteRestating.REVOKED);
        }
        return report;
    }

    /** The ledger refuses what was sent in an earlier second than another began in. So none may begin in the second of its sending. */
    private CompletableFuture<Void> afterItsSecond(long sentS) {
        return node.ledger
                .adjustments()
                .awaitTickAfter(sentS, TICK_PATIENCE)
                .thenCompose(waited -> node.ledger.summary())
                .thenAccept(ledger -> {
                    if (ledger.timeS() <= sentS) {
                        throw new Problem(
                                503,
                                "the ledger's log time has not passed " + Instant.ofEpochSecond(sentS)
                                        + ", so this cannot be put in order with other calls; see `status`, and run it again");
                    }
                });
    }

    /** For windows whose build fails on a backfill, or is gone.  */
    private CompletableFuture<Response> handOver(Request request) {
        Target target = target(request);
        Restatement restatement = restatement(request);
        long sentS = sentS(request);
        return node.requireSameKeys(restatement, target)
                .thenCompose(same -> afterItsSecond(sentS))
                .thenCompose(passed -> inTurn(() -> {
                    restatement.takeLaterBackfills(target, request.optional("owner"), sentS);
                    return Map.of(
                            "version",
                            restatement.version(),
                            "build",
                            restatement.build().id());
                }));
    }

    private Restatement restatement(Request request) {
        String version = request.text("with");
        Build build = node.builds().get(version);
        if (build == null) {
            throw new Problem(409, version + " is retired or was never deployed");
        }
        return new Restatement(node.onlyWhile(request.isAllowed()), version, build);
    }

    private Target target(Request request) {
        long fromS = boundary(request, "from");
        long untilS = boundary(request, "to");
        if (untilS <= fromS) {
            throw Problem.badRequest("'to' must be after 'from'");
        }
        return new Target(fromS, untilS, request.visibleTenant());
    }

    private CompletableFuture<Response> inTurn(Supplier<Object> task) {
        if (!turn.tryAcquire()) {
            throw new Problem(409, "this node is restating already; try again when that is done");
        }
        return CompletableFuture.supplyAsync(() -> Response.json(task.get()), threads)
                .whenComplete((response, failure) -> turn.release())
                .exceptionallyCompose(RestateRoute::explained);
    }

    static <T> CompletableFuture<T> explained(Throwable failure) {
        return CompletableFuture.failedFuture(
                Futures.cause(failure) instanceof Obstacle obstacle
                        ? new Problem(obstacle.isRefusal() ? 409 : 503, String.valueOf(obstacle.getMessage()))
                        : failure);
    }

    private long boundary(Request request, String name) {
        Instant time = request.time(name);
        Window around = Window.containing(node.settings().smallestS(), time.getEpochSecond());
        if (!time.equals(Instant.ofEpochSecond(around.startS()))) {
            throw Problem.badRequest("'" + name + "' is not a window boundary; the nearest are "
                    + Instant.ofEpochSecond(around.startS()) + " and " + Instant.ofEpochSecond(around.endS()));
        }
        return around.startS();
    }
}
