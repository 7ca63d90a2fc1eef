package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.connectors.ClusterFacts;
import dev.switchyard.connectors.Outage;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Order;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    /** SQLSTATEs that come from sharing the tables: a lock that took too long, a deadlock, this sink's own freeze. */
    private static final List<String> CONTENDED = List.of("55P03", "40", "25P03");
    /** SQLSTATEs of an outage: a lost connection, a standby, a lack of resources, a busy object, a shutdown. */
    private static final List<String> PASSING = List.of("08", "25006", "53", "55", "57");

    private final ClusterApi api;
    private final DatabaseUrl database;
    private final String schemaName;
    private final Outage databaseOutage = new Outage("PostgreSQL");
    private final Outage clusterOutage = new Outage("the cluster");
    private @Nullable Selection chosen;
    private boolean started;
    private long changes;
    private long adjustments;
    private long heldAfterPosition = -1;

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
        ClusterFacts first = ClusterFacts.of(api);
        BackupRecord.Start extent = extent();
        List<Sql> connections = new ArrayList<>();
        ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS);
        try {
            while (connections.size() < CONNECTIONS) {
                connections.add(Sql.open(database, schemaName));
            }
            Schema schema = open(connections.get(0), extent, follow);
            Copier copier = new Copier(api, schema, connections, threads);
            new Takeover(api, connections.get(0), extent).finish(copier::copyOnly);
            Coverage coverage = new Coverage(connections.get(0), schema, extent.settings());
            coverage.hideDroppedSizes();
            coverage.noteIncomplete(extent.history());
            UncorrectedSpans uncorrected = new UncorrectedSpans(
                    connections.get(0), schema, extent.settings().windowsS());

            for (ClusterFacts now = first; now.clusterId().equals(extent.clusterId()); now = ClusterFacts.of(api)) {
                changes += copier.copyWindows(now.logTime(), follow ? LONG_POLL : Duration.ZERO);
                boolean lacksBackfills = !follow && !AdjustmentPages.awaitBackfills(api);
                History before = extent.history();
                extent = extent();
                if (!extent.clusterId().equals(now.clusterId())
                        || extent.history().foundedS() != before.foundedS()) {
                    return null;
                }
                coverage.noteCopied(before, extent.history(), now.logTime());
                boolean hasLevels = copyAdjustments(copier, uncorrected, extent, now, !follow);
                coverage.showCopiedSizes();
                schema.prune(now.logTime());
                databaseOutage.end();
                clusterOutage.end();
                if (lacksBackfills) {
                    throw Failure.unknown("the copy is not complete: " + InvoiceStanding.BACKFILLS);
                }
                if (!follow && hasLevels) {
                    requireNoOrder(extent);
                    return new Summary(changes, adjustments, schema.position(Schema.Position.WINDOWS));
                }
                Thread.sleep((follow ? interval : RETRY).toMillis());
            }
            return null;
        } finally {
            threads.shutdownNow();
            connections.forEach(Sql::close);
        }
    }

    private static void requireNoOrder(BackupRecord.Start extent) {
        for (Order order : extent.unfinished().orders()) {
            if (order.isDue(window -> Era.thatSealed(window, extent.history().eras(), extent.settings()) != null)) {
                throw Failure.unknown("the totals are not complete: " + order.describe());
            }
        }
    }

    /** Those from the start of a restatement that is recorded in part wait, so that the tables hold it whole or not at all. Returns whether the levels are up to date. */
    private boolean copyAdjustments(
            Copier copier,
            UncorrectedSpans uncorrected,
            BackupRecord.Start extent,
            ClusterFacts now,
            boolean lastPass) {
        long throughPosition = extent.unfinished().wholeThrough(extent.adjustedThrough());
        uncorrected.add(extent.unfinished().flaws());
        boolean hasLevels;
        try (LevelCopiers levels = copier.levels(extent, throughPosition)) {
            levels.fetchCorrections();
            adjustments += copier.copyAdjustments(
                    throughPosition, now.logTime(), extent.history().keptFromS(), levels::storeCorrections);
            hasLevels = levels.finish();
        } catch (ApiException e) {
            if (e.status() != GONE
                    || extent().history().keptFromS().equals(extent.history().keptFromS())) {
                throw e;
            }
            return false; // More windows have expired during this pass, and the next one knows which.
        }
        if (throughPosition == extent.adjustedThrough()) {
            uncorrected.keepOnly(extent.unfinished().flaws());
            copier.mergeValues(now, throughPosition, lastPass);
        } else if (throughPosition != heldAfterPosition) {
            heldAfterPosition = throughPosition;
            LOG.warn(
                    "Adjustments wait until restating has finished for {}",
                    extent.unfinished().describe());
        }
        return hasLevels;
    }

    private Schema open(Sql sql, BackupRecord.Start cluster, boolean follow) {
        if (chosen != null) {
            chosen.requireAmong(cluster.settings().windowsS());
        }
        Schema schema = new Schema(sql, cluster.clusterId(), cluster.history(), chosen);
        chosen = null; // On connecting again, it must not undo the choice of a sink that started later.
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
