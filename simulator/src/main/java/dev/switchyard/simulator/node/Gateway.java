package dev.switchyard.simulator.node;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.level.HeapCheckpoints;
import dev.switchyard.core.restate.Mender;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.api.reads.AdjustedRowsRoute;
import dev.switchyard.server.api.reads.AmbiguousKeys;
import dev.switchyard.server.api.reads.ReadServices;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.api.reads.UsageRoute;
import dev.switchyard.server.audit.AuditRoute;
import dev.switchyard.server.audit.BacklogRoute;
import dev.switchyard.server.audit.KeptSweeps;
import dev.switchyard.server.audit.RemoteRestating;
import dev.switchyard.server.audit.RestateRoute;
import dev.switchyard.server.audit.WorkDesk;
import dev.switchyard.server.audit.WorkRoutes;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.BackupRoutes;
import dev.switchyard.server.ledger.LogForMending;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.partition.Inheritance;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.simulator.world.World;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.RpcException;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A real node's code for invoices, restating and backups, from its HTTP routes down, on one life of a simulated node. */
final class Gateway {

    /** Small ones make several sweeps and pieces of a short span, between which a run can fail. */
    private static final List<RestateHost.Limits> LIMITS = List.of(
            new RestateHost.Limits(32 << 20),
            new RestateHost.Limits(32 << 20, 1, 2000, 0),
            new RestateHost.Limits(32 << 20, 1, 2, 0));

    final LogForMending forMending;
    final Inheritance inheritance;
    final LateEventsNode late;
    final KeptSweeps sweeps;
    final RemoteRestating restating;

    private final Node node;
    private final World world;
    private final List<Route> routes = new ArrayList<>();
    private final Mender mender;
    private boolean mending;
    private int requests;

    Gateway(Node node) {
        this.node = node;
        world = node.machine.world;
        Settings settings = node.cluster.charter.settings();
        Calls calls = new Calls(node.cluster, node.machine);
        NoThreads atOnce = new NoThreads(Runnable::run);
        Readers readers = new Readers(atOnce, atOnce);
        RemoteLedger ledger = new RemoteLedger(settings, calls, readers);
        RowReads reads = new RowReads(
                new ReadServices(
                        ledger,
                        settings,
                        new HeapCheckpoints(),
                        new HeapFiles(),
                        new MemoryBudget(4L << 30, world::nowMs).account(MemoryBudget.Use.REPLIES),
                        new AmbiguousKeys(world::nowMs),
                        () -> node.timeline().routing().clusterVersion()),
                readers);
        restating = new RemoteRestating(
                settings,
                link(),
                ledger,
                calls,
                atOnce,
                new HeapFiles(),
                world.oneOf(LIMITS),
                new RemoteRestating.Caller() {
                    @Override
                    public <T> T await(CompletableFuture<T> answer) {
                        return world.scripts.await(answer);
                    }

                    @Override
                    public long newId() {
                        return world.random.nextLong(1, Long.MAX_VALUE);
                    }
                });
        routes.addAll(new UsageRoute(settings, ledger, reads, node::timeline).routes());
        routes.addAll(new AdjustedRowsRoute(ledger, settings).routes(reads));
        routes.add(BacklogRoute.of(ledger, calls, atOnce));
        routes.addAll(new BackupRoutes(node.cluster.charter, link(), ledger).routes(reads));
        Executor scripts = task -> world.scripts.start(node.machine, task);
        WorkDesk desk =
                new WorkDesk(restating, node.cluster.charter.clusterId(), token -> true, scripts, node::isOnDuty);
        WorkRoutes work = new WorkRoutes(restating);
        routes.addAll(work.routes());
        routes.addAll(new RestateRoute(desk, work, () -> node.timeline().timeS(), scripts).routes());
        routes.add(new AuditRoute(desk, work, scripts, scripts).route());
        sweeps = new KeptSweeps(node.port(), new HeapFiles(), calls, task -> node.machine.after(0, task), 2);
        node.machine.every(WorkDesk.LOOK_EVERY_MS, () -> true, () -> {
            desk.look();
            sweeps.dropIdle();
        });
        forMending = new LogForMending(ledger::summary, world::nowMs);
        inheritance = new Inheritance(node.cluster.charter, ledger::inheritedThroughS);
        mender = new Mender(restating);
        late = new LateEventsNode(node);
    }

    /** These routes need little of a link, and a new need fails the run. */
    private ClusterLink link() {
        return (ClusterLink) Proxy.newProxyInstance(
                ClusterLink.class.getClassLoader(),
                new Class<?>[] {ClusterLink.class},
                (link, method, arguments) -> switch (method.getName()) {
                    case "timeline" -> node.timeline();
                    case "builds" -> node.builds();
                    case "keptBuilds" -> node.config().keptBuilds();
                    case "keepBuild" -> command(new Command.KeepBuild((String) arguments[0], (String) arguments[1]));
                    case "clockTrouble" -> null;
                    case "latestRealTimeMs" -> OptionalLong.of(world.realMs());
                    case "isInTouch" -> !node.timeline().routing().epochs().isEmpty();
                    case "retention" -> node.retention();
                    case "jobs" -> Jobs.of(node.config());
                    case "lateUses" -> Map.of();
                    case "past", "beginRestoreOfFile" -> InvocationHandler.invokeDefault(link, method);
                    default -> throw new UnsupportedOperationException(method.toString());
                });
    }

    private CompletableFuture<Outcome> command(Command command) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        var request = new dev.switchyard.core.control.Request("node-" + world.random.nextLong(), "(cluster)", command);
        node.cluster.<ControlReplica, Outcome>callLeader(
                node.machine,
                node.cluster.control,
                (leader, reply) -> leader.execute(request, reply),
                outcome::complete,
                () -> outcome.completeExceptionally(
                        new RpcException(RpcException.Kind.NO_REPLY, "control did not answer")));
        return outcome;
    }

    void mendIfOnDuty() {
        if (!mending && node.isOnDuty() && mender.isDue(world.nowMs())) {
            mending = true;
            world.scripts.start(node.machine, () -> {
                mender.mendAll(world::nowMs)
                        .ifPresent(failures -> failures.forEach(why -> world.note("a mend failed: " + why)));
                mending = false;
            });
        }
    }

    void handle(ApiCall call, Consumer<ApiCall.Reply> reply) {
        Route route = routes.stream()
                .filter(each -> each.path().equals(call.path()))
                .findAny()
                .orElseThrow();
        // One token's many reads would wait for each other, by the real clock.
        Grant grant = new Grant("token-" + ++requests, Grant.Role.OPERATE, null);
        Request request = new Request(
                grant, call.parameters(), EmptyHttpHeaders.INSTANCE, call.body(), Runnable::run, () -> true);
        var unused = CompletableFuture.completedFuture(request)
                .thenCompose(route.handler()::handle)
                .whenComplete((response, failure) -> node.machine.after(
                        0, () -> reply.accept(failure == null ? whole(response) : explained(Futures.cause(failure)))));
    }

    private static ApiCall.Reply whole(Response response) {
        Encoder body = new Encoder().putRaw(response.body());
        if (response.rest() != null) {
            response.rest().parts().forEach(body::putRaw);
            response.rest().release().run();
        }
        return new ApiCall.Reply(response.status(), body.bytes());
    }

    /** A node would hide a bug behind a 503. */
    private static ApiCall.Reply explained(Throwable failure) {
        if (failure instanceof Problem problem) {
            return whole(problem.response());
        }
        if (failure instanceof RpcException) {
            return new ApiCall.Reply(ApiCall.Reply.UNSURE, Bytes.utf8(failure.toString()));
        }
        throw new IllegalStateException("a route failed with " + failure, failure);
    }
}
