package dev.switchyard.server.audit;

import dev.switchyard.core.ledger.Differences;
import dev.switchyard.core.ledger.Origin;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.Totals;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes a final window again from the retained logs, with its owners or another version. It changes nothing. */
public final class Audits {
    private static final int RECOMPUTE = 50;
    private static final int FORMAT = 1;
    private static final int PARTITIONS_AT_ONCE = 16;
    private static final Duration PATIENCE = Duration.ofMinutes(20);

    record Order(int partition, String version, Build build, Task.Scope scope, long asOfS) {}

    private final Settings settings;
    private final ClusterLink link;
    private final LedgerClient ledger;
    private final GroupCaller caller;
    private final Executor pool;

    public Audits(Settings settings, ClusterLink link, LedgerClient ledger, GroupCaller caller, Executor pool) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        this.caller = caller;
        this.pool = pool;
    }

    /** Lets other nodes' audits use the partitions that this node leads. */
    public void serve(RpcRegistry peerPort, Partitions partitions) {
        AuditWorkers workers = new AuditWorkers(settings, link, pool);
        peerPort.register(RECOMPUTE, body -> {
            Order order =
                    new Decoder(body).expectFormat(FORMAT, "an audit request").getJson(Order.class);
            CompletableFuture<Bytes> rows =
                    new CompletableFuture<Bytes>().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            if (!partitions.leads(order.partition)) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the partition");
            }
            workers.lease(order.build, rows)
                    .thenAccept(worker -> partitions.recompute(
                            order.partition, worker, order.version, order.scope, order.asOfS, rows))
                    .exceptionally(error -> {
                        rows.completeExceptionally(error);
                        return null;
                    });
            return rows;
        });
    }

    public Route route() {
        return Route.get(
                        "/v1/windows/{size}/{start}/audit",
                        Access.OPERATE,
                        request -> audit(request.window(settings), request.optional("version"))
                                .thenApplyAsync(Response::json, pool))
                .withQuery("version");
    }

    private CompletableFuture<AuditReport> audit(Window window, @Nullable String version) {
        return ledger.window(window, Selection.ALL, Duration.ZERO).thenCompose(view -> {
            WindowHeader header = view.header();
            if (header == null) {
                throw new Problem(409, window + (view.expired() ? " has expired" : " is not final yet"));
            }
            if (view.origin() != Origin.OWN) {
                throw new Problem(
                        409, window + " is from before this cluster was restored, so its events are not all here");
            }
            return ledger.owners(window)
                    .thenCompose(epoch -> compare(header, view.totals(), epoch.orElseThrow(), version));
        });
    }

    private CompletableFuture<AuditReport> compare(
            WindowHeader header, Totals totals, Epoch epoch, @Nullable String version) {
        Map<String, String> builds = new TreeMap<>();
        Queue<Order> orders = new LinkedBlockingQueue<>();
        (version == null ? epoch.owners() : Map.of(version, BucketSet.ALL)).forEach((name, buckets) -> {
            Build build = link.builds().get(name);
            if (build == null) {
                throw new Problem(
                        409,
                        name
                                + " is retired or was never deployed: deploy its build under a new name, and audit with that version");
            }
            builds.put(name, build.id());
            for (int partition = 0; partition < settings.partitions(); partition++) {
                orders.add(new Order(partition, name, build, new Task.Scope(header.window(), buckets), header.asOfS()));
            }
        });
        RowTable again = new RowTable();
        return CompletableFuture.allOf(Stream.generate(() -> drain(orders, again))
                        .limit(PARTITIONS_AT_ONCE)
                        .toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        done -> AuditReport.of(
                                header,
                                builds,
                                Differences.between(
                                        header.window(),
                                        epoch,
                                        "audit",
                                        header.asOfS(),
                                        table(totals),
                                        again,
                                        Integer.MAX_VALUE)),
                        pool);
    }

    private CompletableFuture<Void> drain(Queue<Order> orders, RowTable into) {
        Order order = orders.poll();
        if (order == null) {
            return CompletableFuture.completedFuture(null);
        }
        Bytes request = new Encoder().putByte(FORMAT).putJson(order).bytes();
        return caller.call(GroupId.partition(order.partition), RECOMPUTE, PATIENCE, request)
                .exceptionally(error -> {
                    orders.clear();
                    Throwable cause = Futures.cause(error);
                    boolean refused =
                            cause instanceof RpcException failure && failure.kind() == RpcException.Kind.FAILED;
                    throw new Problem(refused ? 409 : 503, "cannot compute it again: " + cause.getMessage());
                })
                .thenComposeAsync(
                        rows -> {
                            synchronized (into) {
                                into.addAll(rows);
                            }
                            return drain(orders, into);
                        },
                        pool);
    }

    private static RowTable table(Totals totals) {
        RowTable table = new RowTable();
        table.addAll(totals.rows().block());
        return table;
    }
}
