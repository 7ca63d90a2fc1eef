package dev.switchyard.server.audit;

import dev.switchyard.core.restate.Turn;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code GET /v1/windows/{size}/{start}/audit}. With {@code no_wait} it starts long work. Otherwise only its caller could use the result, so this node runs it alone. */
public final class AuditRoute {
    private final WorkDesk desk;
    private final WorkRoutes work;
    private final Executor checks;
    private final Executor threads;

    /** Both executors run as the node's caller: one the checks before long work, and one the audits that are waited for. */
    public AuditRoute(WorkDesk desk, WorkRoutes work, Executor checks, Executor threads) {
        this.checks = checks;
        this.desk = desk;
        this.work = work;
        this.threads = threads;
    }

    public Route route() {
        return Route.get("/v1/windows/{size}/{start}/audit", Access.OPERATE, this::get)
                .withQuery("version", "tenant", "no_wait");
    }

    private CompletableFuture<Response> get(Request request) {
        work.requireServed(request);
        RemoteRestating node = desk.node.onlyWhile(request.isAllowed());
        Window window = request.window(node.settings());
        Target target = new Target(window.startS(), window.endS(), request.visibleTenant());
        Audit audit = new Audit(node, target, request.optional("version"));
        CompletableFuture<Response> reply = request.flag("no_wait")
                ? CompletableFuture.supplyAsync(() -> start(audit, request), checks)
                        .thenCompose(started -> work.reply(request, started))
                : CompletableFuture.supplyAsync(() -> Response.json(audit.run(node.newId())), threads);
        return reply.exceptionallyCompose(RestateRoute::explained);
    }

    private Work start(Audit audit, Request request) {
        audit.check();
        RemoteRestating node = audit.node();
        Work.Asked asked = desk.asked(
                request,
                Work.Kind.AUDIT,
                audit.target(),
                audit.version() == null ? null : node.builds().get(audit.version()));
        Work started = node.cut().work().stream()
                .filter(same -> same.asked().serves(asked))
                .findAny()
                .or(() -> Turn.start(node, new WorkStep.Start(asked, null, new byte[0]))
                        .work(asked.id()))
                .orElseThrow();
        return desk.adopt(started, asked);
    }
}
