package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.Line;
import dev.switchyard.connectors.SumOnDisk;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.rows.Row;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the value of each {@code latest} or {@code distinct} row that a backfill has added to. Merging those takes times
 * and members that only the cluster has, so it asks as an export does, once the window is sealed.
 */
final class MergedValues {
    private static final Logger LOG = LoggerFactory.getLogger(MergedValues.class);
    private static final int MAX_BUCKETS = 256;
    /** Leaves room for a table that doubles, for sorting, and for the rows as objects. */
    private static final long MOST_BYTES_IN_MEMORY = Runtime.getRuntime().maxMemory() / 128;

    private static final int UNSEALED = 409;
    private static final int GONE = 410;
    private static final int TOO_LARGE = 413;

    /** Spelled as the index on it is. */
    private static final String UNMERGED = "NOT merged AND reason = 'backfill' AND aggregate IN ('latest', 'distinct')";

    private static final String OF_WINDOW = UNMERGED + " AND window_s = ? AND window_start = ? AND position <= ?";

    private static final String STORE = """
            UPDATE adjustments AS old SET merged_value = new.value, merged = true
            FROM (SELECT tenant, meter, aggregate AS kind, dimensions, value FROM pg_temp.incoming_merged) AS new
            WHERE (old.tenant, old.meter, old.aggregate, old.dimensions) = (new.tenant, new.meter, new.kind, new.dimensions)
            AND\s""" + OF_WINDOW;

    private final ClusterApi api;
    private final Sql sql;
    private final Staging staging;

    /** A window's backfills up to a position. One that another sink stores meanwhile may not be in the reply. */
    private record Due(Window window, long position, long copiedThrough) {
        Object[] values() {
            return new Object[] {window.sizeS(), Instant.ofEpochSecond(window.startS()), position};
        }
    }

    MergedValues(ClusterApi api, Sql sql) {
        this.api = api;
        this.sql = sql;
        staging = new Staging(sql, "merged", "window_s bigint");
    }

    /** The largest windows come first, since invoices are made of those. */
    void storeAll(BackupRecord.Start cluster, Slot slot) {
        long throughPosition = cluster.adjustedThrough();
        List<String> windows = sql.query("SELECT " + Sql.WINDOW + " || ' ' || max(position) FROM adjustments WHERE "
                + UNMERGED + " GROUP BY window_s, window_start ORDER BY window_s DESC, window_start DESC");
        sql.commit();
        for (String found : windows) {
            Window window = Sql.window(found);
            if (cluster.settings().sealsAtS(window)
                            <= cluster.history().newest().timeS()
                    && slot.admitsAnother()) {
                long position = Long.parseLong(found.substring(found.lastIndexOf(' ') + 1));
                store(new Due(window, Math.min(position, throughPosition), throughPosition));
            }
        }
    }

    private void store(Due due) {
        List<String> tenants = sql.query("SELECT DISTINCT tenant FROM adjustments WHERE " + OF_WINDOW, due.values());
        sql.commit();
        try {
            tenants.stream()
                    .map(Staging::unescape)
                    .sorted(Comparator.comparingInt(Partitioner::bucket))
                    .collect(Collectors.groupingBy(tenant -> Partitioner.bucket(tenant) / MAX_BUCKETS))
                    .values()
                    .forEach(near -> store(due, near));
        } catch (ApiException e) {
            if (e.status() == UNSEALED) {
                return;
            }
            if (e.status() != GONE) {
                throw e;
            }
            LOG.error(
                    "Queries of the backfilled latest and distinct values of window {} will fail: the cluster no longer keeps it",
                    due.window);
        }
        sql.update("UPDATE adjustments SET merged = true WHERE " + OF_WINDOW, due.values());
        sql.commit();
    }

    /** @param tenants in the order of their buckets */
    private void store(Due due, List<String> tenants) {
        String query = tenants.size() == 1
                ? "tenant=" + ClusterApi.escape(tenants.get(0))
                : "buckets=" + Partitioner.bucket(tenants.get(0)) + "-"
                        + Partitioner.bucket(tenants.get(tenants.size() - 1));
        String path = ClusterApi.path(due.window) + "/adjusted-rows?without_levels=true&through=" + due.copiedThrough
                + "&" + query;
        Set<String> wanted = Set.copyOf(tenants);
        try {
            Bytes rows = Bytes.of(api.getBytes(path + "&most_bytes=" + MOST_BYTES_IN_MEMORY));
            Row.merged(List.of(rows)).forEach(row -> stage(row, wanted));
        } catch (ApiException e) {
            if (e.status() != TOO_LARGE) {
                throw e;
            }
            if (tenants.size() > 1) {
                store(due, tenants.subList(0, tenants.size() / 2));
                store(due, tenants.subList(tenants.size() / 2, tenants.size()));
                return;
            }
            stageFromDisk(path, wanted);
        }
        staging.finish();
        sql.update(STORE, due.values());
        sql.commit();
    }

    private void stageFromDisk(String path, Set<String> tenants) {
        try (SumOnDisk sum = new SumOnDisk()) {
            sum.add(api, path);
            sum.fold(row -> stage(row, tenants));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void stage(Row row, Set<String> tenants) {
        boolean merges = row.aggregate() == Aggregate.LATEST || row.aggregate() == Aggregate.DISTINCT;
        if (merges && tenants.contains(row.tenant())) {
            staging.add("", Line.of(row));
        }
    }
}
