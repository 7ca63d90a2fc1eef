package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.Line;
import dev.switchyard.connectors.SumOnDisk;
import dev.switchyard.connectors.WindowLevels;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;

/** Copies the members of distinct meters in sealed windows, adjustments included, so that a period can count each once. */
final class Members {
    private static final int MOST_NAMED_TENANTS = 16;
    private static final int UNSEALED = 409;
    private static final int GONE = 410;

    private static final String UNCOPIED = "SELECT " + Sql.WINDOW
            + " FROM windows LEFT JOIN member_windows USING (window_s, window_start) WHERE sealed AND position IS NULL";
    private static final String ADJUSTED = "SELECT " + Sql.WINDOW + """
             FROM (
                SELECT window_s, window_start, max(position) AS needed FROM adjustments
                WHERE aggregate = 'distinct' AND position <= ? GROUP BY 1, 2
            ) AS changed LEFT JOIN member_windows USING (window_s, window_start)
            WHERE coalesce(position, -1) < needed ORDER BY window_s DESC, window_start DESC""";
    private static final String SEALED = "SELECT 1 FROM windows WHERE window_s = ? AND window_start = ? AND sealed";

    private static final String TENANTS = """
            SELECT DISTINCT tenant FROM (
                SELECT window_s, window_start, tenant, aggregate FROM totals
                UNION ALL
                SELECT window_s, window_start, tenant, aggregate FROM adjustments
            ) AS rows WHERE window_s = ? AND window_start = ? AND aggregate = 'distinct' LIMIT ?""";

    private static final String RAISE = """
            INSERT INTO member_windows VALUES (?, ?, ?) ON CONFLICT (window_s, window_start)
            DO UPDATE SET position = excluded.position WHERE member_windows.position < excluded.position""";

    private final ClusterApi api;
    private final Sql sql;
    private final Staging staging;

    Members(ClusterApi api, Sql sql) {
        this.api = api;
        this.sql = sql;
        staging = new Staging(sql, "members", "member text");
    }

    /** The members of a window that the cluster no longer has stay as they are, and {@code period_totals} refuses those that are stale. */
    void storeAll(BackupRecord.Start cluster, Slot slot) {
        storeEach(sql.query(UNCOPIED), cluster, new Slot(false));
        storeEach(sql.query(ADJUSTED, cluster.adjustedThrough()), cluster, slot);
    }

    private void storeEach(List<String> due, BackupRecord.Start cluster, Slot slot) {
        sql.commit();
        for (String found : due) {
            Window window = Sql.window(found);
            if (cluster.history().kept().has(window) && slot.admitsAnother()) {
                try (SumOnDisk rows = new SumOnDisk()) {
                    store(window, cluster.adjustedThrough(), rows);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private void store(Window window, long throughPosition, SumOnDisk rows) throws IOException {
        Instant start = Instant.ofEpochSecond(window.startS());
        // A backfill can be copied before its window has sealed. The schema then does not know all of the tenants.
        boolean allKnown = !sql.query(SEALED, window.sizeS(), start).isEmpty();
        List<String> tenants = sql.query(TENANTS, window.sizeS(), start, MOST_NAMED_TENANTS + 1).stream()
                .map(Staging::unescape)
                .toList();
        sql.commit();
        try {
            for (String some :
                    WindowLevels.selections(allKnown && tenants.size() <= MOST_NAMED_TENANTS ? tenants : null)) {
                rows.add(
                        api,
                        ClusterApi.path(window) + "/adjusted-rows?without_levels=true&through=" + throughPosition + "&"
                                + some);
            }
            rows.forEachStored(this::stage);
        } catch (ApiException e) {
            if (e.status() == UNSEALED || e.status() == GONE) {
                return;
            }
            throw e;
        }
        if (!tenants.isEmpty()) {
            staging.finish();
        }
        if (sql.update(RAISE, window.sizeS(), start, throughPosition) > 0 && !tenants.isEmpty()) {
            sql.update("DELETE FROM members WHERE window_s = ? AND window_start = ?", window.sizeS(), start);
            sql.update(
                    "INSERT INTO members SELECT ?, ?, tenant, meter, dimensions, member FROM pg_temp.incoming_members",
                    window.sizeS(),
                    start);
        }
        sql.commit();
    }

    private void stage(RowReader row) {
        RowKey key = row.aggregate() == Aggregate.DISTINCT && row.count() > 0 ? row.key() : null;
        if (key != null && key.member() != null) {
            staging.add(
                    Staging.cell(key.member()),
                    new Line(
                            row.tenant(),
                            key.meter(),
                            key.aggregate().toString(),
                            key.dimensions(),
                            0,
                            BigDecimal.ZERO,
                            0,
                            null));
        }
    }
}
