package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.History;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of each pass over the cluster, in their order, for as long as one set of connections lasts. What makes a query
 * fail is stored before the rows that it concerns. What lets one answer is stored last, in one transaction.
 */
final class Passes {
    private static final Logger LOG = LoggerFactory.getLogger(Passes.class);

    private final ClusterApi api;
    private final Sql sql;
    private final Schema schema;
    private final Copier copier;
    private final Coverage coverage;
    private final Superseded superseded;
    /** By size, where an earlier {@code --window} had the schema begin. Empty once a pass has finished. */
    private Map<Long, Instant> keptFrom;

    private List<String> warnings = List.of();
    private long heldAfterPosition = -1;
    private long reviewedPosition;

    /** @param connections the schema's own comes first */
    Passes(ClusterApi api, Schema schema, List<Sql> connections, Executor threads, BackupRecord.Start cluster) {
        this.api = api;
        this.schema = schema;
        sql = connections.get(0);
        copier = new Copier(api, schema, connections, threads);
        coverage = new Coverage(sql, schema, cluster.settings());
        coverage.hideDroppedSizes();
        new UnrestatedWindows(sql, schema.selection(), cluster).adoptOlderSchema(api);
        new Takeover(api, sql, cluster, schema.sharedEras()).finish(copier::copyOnly);
        coverage.noteIncomplete(cluster.history());
        superseded = new Superseded(sql, schema, new Inheritance(cluster.history(), cluster.settings()));
        keptFrom = coverage.keptFrom();
    }

    /**
     * The first half. Returns how many changes were stored.
     *
     * @param before read after this object was made
     * @param present asks the cluster. After a pause, a page has windows that have sealed long since {@code before}.
     */
    long copyWindows(History before, Supplier<History> present, Duration wait) {
        coverage.noteUncopied(before, logTime(before));
        return copier.copyWindows(logTime(before), wait, () -> coverage.noteUncopied(present.get(), logTime(before)));
    }

    /**
     * The second half. Returns false if another sink got in the way.
     *
     * @param cluster read after the first half
     * @param adjustments counts those that were new
     * @param follows whether more passes will come, which can go on with what takes long
     */
    boolean copyRest(History before, BackupRecord.Start cluster, LongAdder adjustments, boolean follows) {
        Instant logTime = logTime(before);
        long throughPosition = cluster.unfinished().wholeThrough(cluster.adjustedThrough());
        ObstacleSpans obstacles = ObstacleSpans.of(cluster);
        schema.requireOwned();
        coverage.noteCopied(before, cluster.history(), logTime);
        obstacles.list(sql);
        new Restatements(cluster.history().eras()).store(sql);
        sql.commit();
        warnOf(obstacles.warnings());
        if (!copyCorrections(cluster, throughPosition, logTime, adjustments)) {
            return false;
        }
        boolean whole = throughPosition == cluster.adjustedThrough();
        if (whole) {
            new MergedValues(api, sql).storeAll(cluster, new Slot(follows));
            new Members(api, sql).storeAll(cluster, new Slot(follows));
        }
        superseded.review(reviewedPosition != throughPosition);
        reviewedPosition = throughPosition;

        schema.requireOwned();
        coverage.show(before, cluster, obstacles);
        keptFrom.forEach((sizeS, was) -> coverage.widen(sizeS, was, logTime));
        if (whole) {
            obstacles.listOnly(sql);
        } else {
            hold(cluster, throughPosition);
        }
        sql.commit();
        keptFrom = Map.of();
        schema.prune(logTime);
        return true;
    }

    /** Returns whether the levels are up to date. */
    private boolean copyCorrections(
            BackupRecord.Start cluster, long throughPosition, Instant logTime, LongAdder adjustments) {
        UnrestatedWindows unrestated = new UnrestatedWindows(sql, schema.selection(), cluster);
        try (LevelCopiers levels = LevelCopiers.of(api, sql, schema, cluster, throughPosition, logTime)) {
            levels.fetchCorrections();
            adjustments.add(copier.copyAdjustments(throughPosition, logTime, levels::storeCorrections, last -> {
                if (!last || !levels.areCorrected()) {
                    coverage.hold("the sink has copied a part of some corrections");
                }
                if (last) {
                    unrestated.list();
                }
            }));
            levels.storeCorrections(); // A restatement need not make any adjustment.
            unrestated.list();
            sql.commit();
            superseded.forgetReturned(reviewedPosition != throughPosition);
            return levels.extend(keptFrom) && schema.position(Schema.Position.ADJUSTMENTS) >= throughPosition;
        }
    }

    /** Adjustments from the start of a restatement that is recorded in part wait, so that the tables hold it whole or not at all. */
    private void hold(BackupRecord.Start cluster, long throughPosition) {
        String why = "adjustments wait until restating has finished for "
                + cluster.unfinished().describe();
        coverage.hold(why);
        if (throughPosition != heldAfterPosition) {
            heldAfterPosition = throughPosition;
            LOG.warn("The {}", why);
        }
    }

    private void warnOf(List<String> present) {
        present.stream()
                .filter(warning -> !warnings.contains(warning))
                .forEach(warning -> LOG.warn("The table missed lists a span: {}", warning));
        warnings = present;
    }

    /** The ledger's, since a node that is cut off has an old one. */
    private static Instant logTime(History history) {
        return Instant.ofEpochSecond(history.newest().timeS());
    }
}
