package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.connectors.ClusterFacts;
import dev.switchyard.connectors.Outage;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.invoice.Obstacle;
import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.revision.InvoiceStanding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a copy of the cluster's final windows and adjustments in PostgreSQL. */
final class PostgresSink {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresSink.class);
    private static final int CONNECTIONS = 4;
    private static final Duration RETRY = Duration.ofSeconds(1);
    /** Short, since adjustments wait meanwhile. */
    private static final Duration LONG_POLL = Duration.ofSeconds(1);

    private static final int AWAITS_RESTORE = 409;
    private static final int GONE = 410;
    /** SQLSTATEs that come from sharing the tables: a lock that took too long, a deadlock, this sink's own freeze. A failover that is over counts as one. */
    private static final List<String> CONTENDED = List.of("55P03", "40", "25P03");
    /** SQLSTATEs of an outage: a lost connection, a standby, a lack of resources, a busy object, a shutdown. */
    private static final List<String> PASSING = List.of("08", "25006", "53", "55", "57");

    private final ClusterApi api;
    private final DatabaseUrl database;
    private final String schemaName;
    private final Outage databaseOutage = new Outage("PostgreSQL");
    private final Outage clusterOutage = new Outage("the cluster");
    private final LongAdder adjustments = new LongAdder();
    private final @Nullable Selection chosen;
    private boolean started;
    private long changes;

    record Summary(long changes, long adjustments, long position) {}

    /** @param chosen null keeps the schema's own selection */
    PostgresSink(ClusterApi api, DatabaseUrl database, String schemaName, @Nullable Selection chosen) {
        this.api = api;
        this.database = database;
        this.schemaName = schemaName;
        this.chosen = chosen;
    }

    /** With {@code follow} it never returns, and once it has started it waits out outages of either side. */
    Summary run(boolean follow, Duration interval) throws InterruptedException {
        while (true) {
            try {
                Summary summary = connectAndCopy(follow, interval);
                if (summary != null) {
                    return summary;
                }
            } catch (Sql.Failed e) {
                if (!isAmong(e, CONTENDED) && !(follow && started && isAmong(e, PASSING))) {
                    String message = "PostgreSQL: " + e.getMessage();
                    throw started ? Failure.unknown(message) : Failure.refused(message);
                }
                databaseOutage.note(e.getMessage());
            } catch (ApiException e) {
                if (!follow || !((started && e.isTransient()) || e.status() == AWAITS_RESTORE)) {
                    throw e;
                }
                clusterOutage.note(e.getMessage());
            }
            Thread.sleep(RETRY.toMillis());
        }
    }

    /** Null if another cluster has come to answer at the address. */
    private @Nullable Summary connectAndCopy(boolean follow, Duration interval) throws InterruptedException {
        BackupRecord.Start opened = extent();
        List<Sql> connections = new ArrayList<>();
        ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS);
        try {
            Sql.Server server = new Sql.Server();
            while (connections.size() < CONNECTIONS) {
                connections.add(Sql.open(database, schemaName, server));
            }
            Schema schema = open(connections.get(0), opened, follow);
            Passes passes = new Passes(api, schema, connections, threads, opened);

            BackupRecord.Start extent = extent();
            while (isSame(extent, opened) && ClusterFacts.of(api).clusterId().equals(opened.clusterId())) {
                History before = extent.history();
                changes +=
                        passes.copyWindows(before, () -> historyOf(opened, before), follow ? LONG_POLL : Duration.ZERO);
                boolean lacksBackfills = !follow && !AdjustmentPages.awaitBackfills(api);
                extent = extent();
                if (!isSame(extent, opened)) {
                    return null;
                }
                boolean finished = copyRest(passes, before, extent, follow);
                databaseOutage.end();
                clusterOutage.end();
                if (lacksBackfills) {
                    throw waiting(InvoiceStanding.BACKFILLS);
                }
                if (!follow && finished) {
                    requireNoOrder(extent);
                    return new Summary(changes, adjustments.sum(), schema.position(Schema.Position.WINDOWS));
                }
                Thread.sleep((follow ? interval : RETRY).toMillis());
                extent = extent();
            }
            return null;
        } finally {
            threads.shutdownNow();
            connections.forEach(Sql::close);
        }
    }

    /** @param last stands if another cluster has come to answer */
    private History historyOf(BackupRecord.Start opened, History last) {
        BackupRecord.Start extent = extent();
        return isSame(extent, opened) ? extent.history() : last;
    }

    private static boolean isSame(BackupRecord.Start one, BackupRecord.Start other) {
        return one.clusterId().equals(other.clusterId())
                && one.history().foundedS() == other.history().foundedS();
    }

    /** Backfills that came after the pass had waited for them do not count. */
    private static void requireNoOrder(BackupRecord.Start extent) {
        for (Obstacle obstacle : new Obstacles(extent.history(), extent.unfinished(), extent.settings()).all()) {
            if (obstacle.kind() == Obstacle.Kind.AWAITED) {
                throw waiting(obstacle.words());
            }
        }
    }

    private static Failure waiting(String why) {
        return Failure.unknown(
                "the totals are not complete: " + why
                        + ". All else is copied, and period_totals answers for the tenants and periods that this does not reach");
    }

    private boolean copyRest(Passes passes, History before, BackupRecord.Start extent, boolean follow) {
        try {
            return passes.copyRest(before, extent, adjustments, follow);
        } catch (ApiException e) {
            if (e.status() != GONE
                    || extent().history().keptFromS().equals(extent.history().keptFromS())) {
                throw e;
            }
            return false; // More windows have expired during this pass, and the next one knows which.
        }
    }

    private Schema open(Sql sql, BackupRecord.Start cluster, boolean follow) {
        if (chosen != null) {
            chosen.requireAmong(cluster.settings().windowsS());
        }
        // On connecting again, it must not undo the choice of a sink that started later, nor prune by one that it had
        // replaced.
        Schema schema = new Schema(sql, cluster.clusterId(), cluster.history().byCluster(), started ? null : chosen);
        if (chosen != null && !chosen.equals(schema.selection())) {
            throw Failure.refused(
                    "schema " + sql.quotedSchema() + " no longer has this sink's --window: another sink has"
                            + " chosen otherwise, or a failover has lost the choice. Start the sink again to make it anew");
        }
        if (follow && !started) {
            LOG.info("Copying to schema {}, after position {}", schemaName, schema.position(Schema.Position.WINDOWS));
        }
        started = true;
        return schema;
    }

    /** Unlike the status, it comes from the ledger's leader. */
    private BackupRecord.Start extent() {
        return api.get("/v1/backup", BackupRecord.Start.class);
    }

    private static boolean isAmong(Sql.Failed failure, List<String> states) {
        return states.stream().anyMatch(failure.state()::startsWith);
    }
}
