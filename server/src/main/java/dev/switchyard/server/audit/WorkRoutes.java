package dev.switchyard.server.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.switchyard.core.impact.ChangedRows;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteWork;
import dev.switchyard.transport.Futures;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code /v1/work}, and the replies of the calls that start some. */
public final class WorkRoutes {
    private static final long WAIT_SLICE_MS = 2_000;
    private static final long LEDGER_PATIENCE_MS = 20_000;

    private final RemoteRestating node;
    private final RemoteWork ledger;

    public WorkRoutes(RemoteRestating node) {
        this.node = node;
        ledger = node.ledger.work();
    }

    public List<Route> routes() {
        return List.of(
                Route.get(
                        "/v1/work",
                        Access.OPERATE,
                        request -> standing(0, 0)
                                .thenApply(now -> Response.json(
                                        now.work().stream().map(WorkStatus::of).toList()))),
                Route.get("/v1/work/{id}", Access.OPERATE, this::get).withQuery("wait"),
                Route.get("/v1/work/{id}/rows", Access.OPERATE, this::rows).withQuery("page"),
                Route.post("/v1/work/stop", Access.OPERATE, this::stop).withQuery("id"));
    }

    /** Refuses what only long work can do, until the cluster has it. */
    void requireServed(Request request) {
        for (String name : List.of("no_wait", "keep_rows")) {
            if (request.flag(name) && !node.hasLongWork()) {
                throw new Problem(409, name + " needs `upgrade finalize` first");
            }
        }
    }

    /** The reply to the call that has started it. */
    CompletableFuture<Response> reply(Request request, Work started) {
        if (!request.flag("no_wait")) {
            return resultOnceEnded(started.id(), node.nowMs());
        }
        WorkStatus status = WorkStatus.of(started);
        return CompletableFuture.completedFuture(
                Response.of(202, Response.JSON, Response.json(status).body())
                        .withHeader("Location", "/v1/work/" + status.id()));
    }

    private CompletableFuture<Response> resultOnceEnded(long id, long heardMs) {
        String later =
                ". It goes on in the cluster; see /v1/work/" + HexFormat.of().toHexDigits(id);
        return ledger.standingOnceEnded(id, WAIT_SLICE_MS)
                .handle((now, failure) -> {
                    if (failure != null && node.nowMs() - heardMs > LEDGER_PATIENCE_MS) {
                        throw new Problem(503, Futures.cause(failure).getMessage() + later);
                    } else if (failure != null) {
                        return node.pause(WAIT_SLICE_MS / 4).thenCompose(rested -> resultOnceEnded(id, heardMs));
                    }
                    Work work = now.find(id)
                            .orElseThrow(() -> new Problem(503, "it has ended, and is forgotten; run it again"));
                    Work.Outcome outcome = work.outcome();
                    if (outcome == null && work.tries() > WorkDesk.FEW_TRIES) {
                        throw new Problem(503, work.trouble() + later);
                    } else if (outcome == null) {
                        return resultOnceEnded(id, node.nowMs());
                    } else if (outcome.problem() != null) {
                        throw new Problem(outcome.status(), outcome.problem());
                    }
                    return result(work, outcome).thenApply(json -> Response.of(200, Response.JSON, json));
                })
                .thenCompose(reply -> reply);
    }

    private CompletableFuture<Bytes> result(Work work, Work.Outcome outcome) {
        CompletableFuture<Encoder> json = CompletableFuture.completedFuture(new Encoder());
        for (int page = 0; page < outcome.resultPages(); page++) {
            int next = page;
            json = json.thenCompose(soFar -> page(work, Work.Shelf.RESULT, next).thenApply(soFar::putRaw));
        }
        return json.thenApply(Encoder::bytes);
    }

    private CompletableFuture<Bytes> page(Work work, Work.Shelf shelf, int number) {
        return ledger.page(work.id(), shelf, number).thenApply(page -> {
            if (page.isEmpty()) {
                throw new Problem(503, "its result has just been forgotten; run it again");
            }
            return page;
        });
    }

    private CompletableFuture<Response> get(Request request) {
        return find(id(request), Math.min(WAIT_SLICE_MS, request.waitTime().toMillis()))
                .thenCompose(work -> {
                    ObjectNode reply = Response.MAPPER.valueToTree(WorkStatus.of(work));
                    Work.Outcome outcome = work.outcome();
                    if (outcome == null || outcome.problem() != null) {
                        return CompletableFuture.completedFuture(Response.json(
                                outcome == null ? reply : reply.put("may_have_effect", outcome.status() != 409)));
                    }
                    if (work.asked().keepsRows()) {
                        reply.put("row_pages", 1 + work.progress().rowPages());
                    }
                    return result(work, outcome)
                            .thenApply(json -> Response.json(reply.putRawValue(
                                    "result", new RawValue(new String(json.copy(), StandardCharsets.UTF_8)))));
                });
    }

    /** The first page is the header. */
    private CompletableFuture<Response> rows(Request request) {
        int page = (int) request.number("page", 0, Integer.MAX_VALUE, 0);
        return find(id(request), 0)
                .thenCompose(work -> {
                    Work.Outcome outcome = work.outcome();
                    if (!work.asked().keepsRows() || outcome == null || outcome.problem() != null) {
                        throw new Problem(409, "only a dry run with --out (keep_rows=true) has rows, once it is done");
                    }
                    if (page > work.progress().rowPages()) {
                        throw new Problem(
                                404, "its last page is " + work.progress().rowPages());
                    }
                    return page == 0
                            ? CompletableFuture.completedFuture(Bytes.utf8(ChangedRows.HEADER))
                            : page(work, Work.Shelf.ROWS, page - 1);
                })
                .thenApply(csv -> Response.of(200, "text/csv; charset=utf-8", csv));
    }

    private CompletableFuture<Response> stop(Request request) {
        long id = id(request);
        return find(id, 0)
                .thenCompose(known -> node.ledger.adjustments().revise(new Revise.OfWork(id, 0, new WorkStep.Stop())))
                .thenCompose(cut -> find(id, 0))
                .thenApply(work -> {
                    Work.Outcome outcome = work.outcome();
                    if (outcome == null || outcome.problem() == null) {
                        throw new Problem(409, "it is done or taking effect already, so nothing was stopped");
                    }
                    return Response.json(WorkStatus.of(work));
                });
    }

    private CompletableFuture<Work> find(long id, long waitMs) {
        return standing(id, waitMs)
                .thenApply(now -> now.find(id)
                        .orElseThrow(() -> new Problem(
                                404,
                                "there is no such work. The cluster keeps the last 32 that have ended, for a day")));
    }

    private CompletableFuture<RemoteWork.Standing> standing(long id, long waitMs) {
        if (node.hasLongWork()) {
            return ledger.standingOnceEnded(id, waitMs);
        }
        long knownEpoch = node.timeline().routing().newestNumber();
        return node.ledger.adjustments().cut().thenApply(cut -> {
            if (cut.epoch() > knownEpoch || !cut.work().isEmpty()) { // It may have missed the upgrade.
                throw new Problem(503, "this node is behind the cluster; try again");
            }
            return new RemoteWork.Standing(0, List.of());
        });
    }

    private static long id(Request request) {
        String text = request.text("id").strip();
        if (!text.matches("[0-9a-fA-F]{16}")) {
            throw Problem.badRequest("an id has 16 hexadecimal digits; /v1/work lists them");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }
}
