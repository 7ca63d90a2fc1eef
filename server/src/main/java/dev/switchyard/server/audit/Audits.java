package dev.switchyard.server.audit;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.Totals;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.revision.LogGaps;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Computes a final window again from the retained logs, with its owners or another version. It changes nothing. */
public final class Audits {
    static final long LEAST_ROW_BYTES =
            Long.getLong("switchyard.auditBytes", Runtime.getRuntime().maxMemory() / 32);

    private static final int MOST_LISTED = (int) (Runtime.getRuntime().maxMemory() / 8192);

    private final Settings settings;
    private final ClusterLink link;
    private final RemoteLedger ledger;
    private final Replays replays;
    private final Executor pool;

    public Audits(Settings settings, ClusterLink link, RemoteLedger ledger, GroupCaller caller, Executor pool) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        replays = new Replays(caller, pool);
        this.pool = pool;
    }

    /** Lets other nodes' audits use the partitions that this node leads. */
    public void serve(RpcRegistry peerPort, Partitions partitions, ArchiveReplays archive) {
        LogQuestions.serve(peerPort, new NodeLogs(partitions, link, archive));
    }

    /** Fails if the command would give traffic to a build that spells a level's keys anew. */
    public CompletableFuture<Void> requireSameKeys(Command command) {
        return new LevelKeyTrial(settings, link, ledger, replays).require(command);
    }

    public Route route() {
        return Route.get(
                        "/v1/windows/{size}/{start}/audit",
                        Access.OPERATE,
                        request -> audit(request.window(settings), request.optional("version"), request.visibleTenant())
                                .thenApplyAsync(Response::json, pool))
                .withQuery("version", "tenant");
    }

    private CompletableFuture<AuditReport> audit(Window window, @Nullable String version, @Nullable String tenant) {
        return ledger.window(window, Selection.of(tenant), Duration.ZERO).thenCompose(view -> {
            WindowHeader header = view.header();
            if (header == null) {
                throw new Problem(409, window + (view.expired() ? " has expired" : " is not final yet"));
            }
            if (view.origin() != Origin.OWN) {
                throw new Problem(
                        409, window + " is from before this cluster was restored, so its events are not all here");
            }
            return ledger.owners(window)
                    .thenCompose(epoch -> ledger.summary()
                            .thenComposeAsync(
                                    now -> compare(
                                            header, view.totals(), epoch.orElseThrow(), now.logs(), version, tenant),
                                    pool));
        });
    }

    private CompletableFuture<AuditReport> compare(
            WindowHeader header,
            Totals totals,
            Epoch epoch,
            int logs,
            @Nullable String version,
            @Nullable String tenant) {
        Map<String, String> builds = new TreeMap<>();
        List<Replay> orders = new ArrayList<>();
        Window window = header.window();
        Timeline known = link.timeline();
        // The ledger's rows were measured, but another build may make any number from the same events.
        RowTable own = new RowTable();
        own.addAll(totals.rows().block());
        // The same rows may have made a table double once more.
        long maxBytes = Math.max(LEAST_ROW_BYTES, 2 * own.memoryBytes());
        (version == null ? epoch.owners() : Map.of(version, BucketSet.ALL)).forEach((name, buckets) -> {
            Build build = link.builds().get(name);
            if (build == null) {
                throw new Problem(
                        409,
                        name
                                + " is retired or was never deployed: deploy its build under a new name, and audit with that version");
            }
            builds.put(name, build.id());
            for (int partition = 0; partition < logs; partition++) {
                orders.add(new Replay(
                        partition,
                        name,
                        build,
                        new Task.Scope(window, buckets)
                                .of(tenant, known.routing().clusterVersion()),
                        header.asOfS(),
                        window.sizeS(),
                        RowShare.ALL,
                        maxBytes));
            }
        });
        orders.removeIf(order -> order.scope().buckets().isEmpty() || !Replays.mayFindEvents(order, known, settings));
        WindowTables again = new WindowTables(window.sizeS());
        return ledger.adjustments()
                .cut()
                .thenCompose(cut -> {
                    String outdated = cut.objectionTo(builds);
                    if (outdated != null) {
                        throw new Problem(503, outdated);
                    }
                    return replays.run(orders, again);
                })
                .thenApplyAsync(
                        fit -> {
                            if (!fit) {
                                throw new Problem(
                                        413, "computed again, " + window + " has too many rows for this node's heap");
                            }
                            return AuditReport.of(
                                    header,
                                    builds,
                                    Differences.between(
                                            window,
                                            epoch,
                                            "audit",
                                            header.asOfS(),
                                            own,
                                            rowsOf(tenant, again.of(window)),
                                            MOST_LISTED));
                        },
                        pool)
                .thenCompose(report -> unlessOfGap(window, report));
    }

    /** A gap in a log would pass for a job's difference, and one that the ledger shares would pass for agreement. */
    private CompletableFuture<AuditReport> unlessOfGap(Window window, AuditReport report) {
        return ledger.adjustments().cut().thenApply(cut -> {
            LogGaps gaps = new LogGaps(cut.unfinished(), settings);
            String doubt = gaps.doubtFrom(window.startS());
            if (doubt != null && (report.differing() > 0 || gaps.alsoInLedger(window))) {
                throw new Problem(409, report.differing() + " of " + report.rows() + " rows differ, but " + doubt);
            }
            return report;
        });
    }

    private static RowTable rowsOf(@Nullable String tenant, RowTable all) {
        if (tenant == null) {
            return all;
        }
        RowTable own = new RowTable();
        own.addAll(RowReader.rowsWhere(row -> row.tenant().equals(tenant), all.encode()));
        return own;
    }
}
