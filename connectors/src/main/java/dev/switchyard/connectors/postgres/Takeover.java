package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a schema agree with the restored cluster that has taken it. What the old cluster made after its backup may be the
 * only copy, so it moves to the tables {@code superseded_*}. A window that is incomplete in the new cluster stays as it
 * is, since that has no other totals for it. What an archive brings back is just replaced.
 * Each step is a transaction, and can be done twice.
 */
final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
    /** A copy goes only if each of its rows is back. A row with more events is no proof: they may be other ones. */
    private static final String FORGET_RETURNED = """
            WITH returned AS (
                SELECT replaced_by, window_s, window_start FROM (
                    SELECT replaced_by, window_s, window_start
                    FROM superseded_windows JOIN windows USING (window_s, window_start)
                    WHERE window_s = ? AND window_start = ? GROUP BY 1, 2, 3) AS aside
                WHERE NOT EXISTS (
                    SELECT FROM superseded_totals AS old
                    LEFT JOIN totals AS new USING (window_s, window_start, tenant, meter_sha256)
                    WHERE (replaced_by, window_s, window_start) = (aside.replaced_by, aside.window_s, aside.window_start)
                    AND (new.count, new.sum, new.without_value, new.value)
                        IS DISTINCT FROM (old.count, old.sum, old.without_value, old.value))
            ), gone AS (
                DELETE FROM superseded_totals WHERE (replaced_by, window_s, window_start) IN (TABLE returned)
            )
            DELETE FROM superseded_windows WHERE (replaced_by, window_s, window_start) IN (TABLE returned)""";

    private final ClusterApi api;
    private final Sql sql;
    private final BackupRecord.Start cluster;
    private final Inheritance inheritance;
    private long checkedPosition;
    private int sharedEras;

    Takeover(ClusterApi api, Sql sql, BackupRecord.Start cluster) {
        this.api = api;
        this.sql = sql;
        this.cluster = cluster;
        inheritance = new Inheritance(cluster.history(), cluster.settings());
    }

    /** @param copy stores windows of the cluster in the schema */
    void finish(Consumer<Set<Window>> copy) {
        if (isDue()) {
            List<Window> all = windows("windows");
            sharedEras =
                    Integer.parseInt(sql.query("SELECT shared_eras FROM feed").get(0));
            sql.commit();
            for (Window window : all) {
                if (!inheritance.keepsCopy(window, sharedEras) && isDue()) {
                    setAside("windows", window, "true");
                    setAside("totals", window, "true");
                    sql.commit();
                }
            }
            sql.commit();
            takeBackWindows(copy);
            AdjustmentPages.read(
                    api,
                    0,
                    Long.MAX_VALUE,
                    null,
                    page -> keepAdjustments(
                            page.next(),
                            page.adjustments().stream()
                                    .map(each -> "" + each.position())
                                    .collect(Collectors.joining(","))));
            keepAdjustments(Long.MAX_VALUE, "");
            end();
        }
        sql.commit();
    }

    /** Also locks, so that no sink stores the new cluster's rows while another still sets rows aside. */
    private boolean isDue() {
        return !sql.query("SELECT 1 FROM feed WHERE taking_over AND cluster = ? FOR UPDATE", cluster.clusterId())
                .isEmpty();
    }

    /**
     * This backup may have windows that an earlier takeover set aside. It may also have other totals for the same times, from
     * the cluster that lacked them, so only the rows can tell.
     */
    private void takeBackWindows(Consumer<Set<Window>> copy) {
        Set<Window> restored = windows("superseded_windows").stream()
                .filter(inheritance::isRestored)
                .collect(Collectors.toSet());
        sql.commit();
        if (!restored.isEmpty()) {
            copy.accept(restored);
        }
        for (Window window : restored) {
            sql.update(FORGET_RETURNED, window.sizeS(), Instant.ofEpochSecond(window.startS()));
            sql.commit();
        }
    }

    /** @param positions all that the cluster has, after the last call's and up to this one */
    private void keepAdjustments(long throughPosition, String positions) {
        String lost = "position > %s AND position <= %s AND position <> ALL ('{%s}'::bigint[])"
                .formatted(checkedPosition, throughPosition, positions);
        List<Window> touched = windows("adjustments WHERE " + lost);
        for (Window window : touched) {
            if (!inheritance.isIncomplete(window) && isDue()) {
                setAside("adjustments", window, lost);
                // A merged value may hold a backfill that has just left.
                sql.update(
                        "UPDATE adjustments SET merged = false, merged_value = NULL"
                                + " WHERE window_s = ? AND window_start = ? AND merged",
                        window.sizeS(),
                        Instant.ofEpochSecond(window.startS()));
                sql.commit();
            }
        }
        // Those come back from the feed, and must not be made again by hand.
        sql.update("DELETE FROM superseded_adjustments WHERE position = ANY ('{%s}'::bigint[])".formatted(positions));
        sql.commit();
        checkedPosition = throughPosition;
    }

    private void end() {
        sql.update("UPDATE feed SET taking_over = false WHERE cluster = ?", cluster.clusterId());
        List<String> counts = List.of(count("superseded_windows"), count("superseded_adjustments"));
        if (!counts.equals(List.of("0", "0"))) {
            LOG.warn(
                    "The restored cluster lacks {} windows and {} adjustments that the schema had. They are in the"
                            + " tables superseded_*, and adjusted_totals refuses their windows. Once you have billed them or"
                            + " given them up, delete them there and start the sink again",
                    counts.get(0),
                    counts.get(1));
        }
    }

    private String count(String table) {
        return sql.query("SELECT count(*) FROM " + table + " WHERE replaced_by = ?", cluster.clusterId())
                .get(0);
    }

    private void setAside(String table, Window window, String condition) {
        Members.forget(sql, window.sizeS(), Instant.ofEpochSecond(window.startS()));
        if (inheritance.countsAgain(window, sharedEras)) {
            // A restatement comes back only if an operator repeats it.
            sql.update(
                    "DELETE FROM %s WHERE window_s = ? AND window_start = ? AND %s AND %s"
                            .formatted(table, condition, table.equals("adjustments") ? "reason = 'backfill'" : "true"),
                    window.sizeS(),
                    Instant.ofEpochSecond(window.startS()));
        }
        sql.update(
                """
                WITH moved AS (DELETE FROM %1$s WHERE window_s = ? AND window_start = ? AND %2$s RETURNING *)
                INSERT INTO superseded_%1$s SELECT ?, * FROM moved""".formatted(table, condition),
                window.sizeS(),
                Instant.ofEpochSecond(window.startS()),
                cluster.clusterId());
    }

    private List<Window> windows(String from) {
        return sql.query("SELECT DISTINCT " + Sql.WINDOW + " FROM " + from).stream()
                .map(Sql::window)
                .toList();
    }
}
