package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Changes.Change;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.connectors.Line;
import dev.switchyard.connectors.WindowText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores windows over one connection. A window and its totals change in one transaction, and only to a higher version or
 * to sealed, so any number of writers may run.
 */
final class WindowWriter {
    private static final Logger LOG = LoggerFactory.getLogger(WindowWriter.class);
    private static final int GONE = 410;

    private static final String INSERT_WINDOW = "INSERT INTO windows VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING";
    private static final String RAISE_WINDOW = """
            UPDATE windows SET version = ?, sealed = ?, as_of = ?
            WHERE window_s = ? AND window_start = ? AND (version, sealed) < (?, ?)""";
    /** No name holds NUL, so the key of a plain sum is that of no other row. */
    private static final String INCOMING = """
            SELECT *, sha256(convert_to(meter, 'UTF8') || CASE WHEN aggregate = 'sum' AND dimensions = '{}' THEN ''
                ELSE decode('00', 'hex') || convert_to(aggregate || dimensions::text, 'UTF8') END) AS meter_sha256
            FROM pg_temp.incoming_totals""";

    private static final String INTO_TOTALS =
            "INSERT INTO totals (window_s, window_start, owner, " + Staging.LINE_COLUMNS + ", meter_sha256) ";
    private static final String INSERT_TOTALS =
            INTO_TOTALS + "SELECT ?, ?, * FROM (" + INCOMING + ") AS new ORDER BY tenant";
    /** An amendment leaves most rows alone, and those cost no write. A recomputed window can also lose rows. */
    private static final String AMEND_TOTALS = """
            WITH differing AS (
                SELECT old.ctid AS old_row, new.* FROM (%s) AS new
                FULL JOIN (SELECT ctid, * FROM totals WHERE window_s = ? AND window_start = ?) AS old
                USING (tenant, meter_sha256)
                WHERE (new.count, new.sum, new.without_value, new.value)
                    IS DISTINCT FROM (old.count, old.sum, old.without_value, old.value)
            ), lost AS (
                DELETE FROM totals WHERE window_s = ? AND window_start = ?
                AND ctid = ANY (ARRAY(SELECT old_row FROM differing WHERE tenant IS NULL))
            )
            %s SELECT ?, ?, owner, %s, meter_sha256 FROM differing WHERE tenant IS NOT NULL ORDER BY tenant
            ON CONFLICT (window_s, window_start, tenant, meter_sha256) DO UPDATE
            SET count = excluded.count, sum = excluded.sum, without_value = excluded.without_value,
                value = excluded.value""".formatted(INCOMING, INTO_TOTALS, Staging.LINE_COLUMNS);

    private final ClusterApi api;
    private final Sql sql;
    private final Schema schema;
    private final Staging staging;

    WindowWriter(ClusterApi api, Sql sql, Schema schema) {
        this.schema = schema;
        this.api = api;
        this.sql = sql;
        staging = new Staging(sql, "totals", "owner text");
    }

    void store(Change change) {
        long sizeS = change.window().sizeS();
        List<String> current = sql.query(
                "SELECT 1 FROM windows WHERE window_s = ? AND window_start = ? AND version >= ?",
                sizeS,
                change.start(),
                change.version());
        if (current.isEmpty()) {
            sql.commit(); // The cluster may take longer to answer than a transaction may idle.
            copy(change);
        } else {
            // One version always means the same numbers, so a seal needs no rows.
            schema.requireOwned(sql);
            raise(sizeS, change.start(), change.version(), change.sealed(), change.asOf());
        }
        sql.commit();
    }

    private void copy(Change change) {
        WindowState state;
        try {
            state = api.streamWindow(change.window(), Map.of(), Duration.ZERO, () -> {
                staging.discard();
                return row -> staging.add(Staging.cell(row.owner()), Line.of(row));
            });
        } catch (ApiException e) {
            if (e.status() != GONE) {
                throw e;
            }
            staging.discard();
            LOG.error(
                    "Window {} is missing or out of date in PostgreSQL: the cluster no longer keeps it",
                    change.window());
            return;
        }
        staging.finish();
        schema.requireOwned(sql);
        long sizeS = change.window().sizeS();
        Instant start = change.start();
        // A window that may lack additions does not read as sealed. The table missed lists it.
        boolean sealed = state.sealed() || change.sealed();
        Instant asOf = WindowText.asOf(change.window(), state);
        if (sql.update(INSERT_WINDOW, sizeS, start, state.version(), sealed, asOf) > 0) {
            sql.update(INSERT_TOTALS, sizeS, start);
        } else if (raise(sizeS, start, state.version(), sealed, asOf)) {
            sql.update(AMEND_TOTALS, sizeS, start, sizeS, start, sizeS, start);
        }
    }

    private boolean raise(long sizeS, Instant start, long version, boolean sealed, Instant asOf) {
        return sql.update(RAISE_WINDOW, version, sealed, asOf, sizeS, start, version, sealed) > 0;
    }
}
