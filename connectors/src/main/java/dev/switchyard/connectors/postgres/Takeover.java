package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Makes a schema agree with the restored cluster that has taken it. What the old cluster made after its backup may be the
 * only copy, so it moves to the tables {@code superseded_*}. A window that is incomplete in the new cluster stays as it
 * is, since that has no other totals for it. Nothing is deleted here.
 * Each step is a transaction, and can be done twice.
 */
final class Takeover {

    /** What the old cluster found after its backup, the new one does not know. A flaw reaches all later levels. */
    private static final String KEEP_FLAWS = """
            INSERT INTO missed SELECT window_s, since, greatest(missed.until, level_feed.until), 'was_uncorrected', tenants
            FROM missed LEFT JOIN level_feed USING (window_s) WHERE reason = 'uncorrected' AND coalesce(seen_at >= ?, true)""" + ObstacleSpans.OR_WIDEN;

    /** The new cluster answers for the windows that its backup had. Nobody has confirmed a lost one's later windows. */
    private static final String KEEP_UNCONFIRMED = """
            INSERT INTO missed SELECT window_s, greatest(since, lost), max(until), 'was_uncorrected'
            FROM missed, (SELECT ?::timestamptz AS lost) AS backup
            WHERE reason = 'unconfirmed' AND window_s = ? AND seen_at >= ? AND until > lost GROUP BY 1, 2""" + ObstacleSpans.OR_WIDEN;

    /** These hold a correction that the new cluster lacks, and it cannot give them again. */
    private static final String MISS_EXPIRED_LEVELS = """
            INSERT INTO missed SELECT size_s, min(first), expired, 'levels'
            FROM superseded_adjustments, (SELECT ?::bigint AS size_s, ?::timestamptz AS expired) AS size, LATERAL (
                SELECT window_start + CASE WHEN window_s > size_s THEN window_s ELSE 0 END * interval '1 s' AS first) AS reach
            WHERE replaced_by = ? AND aggregate = 'level' AND window_s >= size_s AND first < expired GROUP BY 1, 3""" + ObstacleSpans.OR_WIDEN;

    /** The rows that are set aside do not tell of backfills and events in windows that were not copied or stay. */
    private static final String CHOOSE_COMPARED = """
            UPDATE level_feed SET all_compared_from = least(CASE WHEN until < inherited_until THEN all_compared_from END, CASE
                WHEN ? AND copied AND kept_from = '-infinity' THEN 'infinity'
                WHEN position > shared AND EXISTS (SELECT FROM sizes WHERE NOT copied OR kept_from > '-infinity') THEN '-infinity'
                ELSE least(?::timestamptz, (SELECT min(window_start) FROM adjustments WHERE position > shared AND aggregate = 'level')) END)
            FROM sizes, (SELECT ?::bigint AS shared) AS backup WHERE sizes.window_s = level_feed.window_s AND sizes.window_s = ?""";

    /** The levels stay, and {@link LevelCopier} goes through all that the new cluster can give. */
    private static final String COMPARE_LEVELS = """
            UPDATE level_feed SET inherited_until = greatest(inherited_until, until),
                until = least(until, greatest(?::timestamptz, kept_from, least(?,
                    (SELECT min(window_start) FROM levels WHERE window_s = sizes.window_s),
                    (SELECT min(window_start) FROM adjustments WHERE window_s = sizes.window_s AND aggregate = 'level'))))
            FROM sizes WHERE sizes.window_s = level_feed.window_s AND sizes.window_s = ?
            AND (? OR position > ? OR sizes.restatements > ? OR EXISTS (SELECT FROM superseded_totals WHERE aggregate = 'level'))""";

    /** A sink of release 0.5 left only the number of its cluster's last restatement, so a lost one may have reached any level. */
    private static final String LOSE_UNLISTED = """
            INSERT INTO restatements SELECT 0, NULL, ?, true
            WHERE NOT EXISTS (TABLE restatements) AND EXISTS (SELECT FROM level_feed WHERE level_feed.restatements > ?)""";

    private final ClusterApi api;
    private final Sql sql;
    private final BackupRecord.Start cluster;
    private final Inheritance inheritance;
    private final int sharedEras;
    private final List<Long> restatementsByEra;
    private long checkedPosition;

    Takeover(ClusterApi api, Sql sql, BackupRecord.Start cluster, int sharedEras) {
        this.sharedEras = sharedEras;
        restatementsByEra = cluster.history().restatementsOfFirst(sharedEras);
        this.api = api;
        this.sql = sql;
        this.cluster = cluster;
        inheritance = new Inheritance(cluster.history(), cluster.settings());
    }

    /** @param copy stores windows of the cluster in the schema */
    void finish(Consumer<Set<Window>> copy) {
        if (isDue()) {
            List<Window> all = windows("windows");
            sql.commit();
            for (Window window : all) {
                if (!inheritance.keepsCopy(window, sharedEras) && isDue()) {
                    setAside("windows", window, "true");
                    setAside("totals", window, "true");
                    setMembersAside(window, "true");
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
            if (isDue()) {
                keepFlaws();
                markLostRestatements();
                cluster.settings().windowsS().forEach(this::rewind);
                sql.update("UPDATE feed SET taking_over = false");
            }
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
    }

    /** @param positions all that the cluster has, after the last call's and up to this one */
    private void keepAdjustments(long throughPosition, String positions) {
        String lost = "position > %s AND position <= %s AND position <> ALL ('{%s}'::bigint[])"
                .formatted(checkedPosition, throughPosition, positions);
        List<Window> touched = windows("adjustments WHERE " + lost);
        for (Window window : touched) {
            if (!inheritance.windows().isIncomplete(window) && isDue()) {
                String ofLost =
                        "(tenant, meter) IN (SELECT tenant, meter FROM adjustments WHERE window_s = %s AND window_start = to_timestamp(%s) AND %s)"
                                .formatted(window.sizeS(), window.startS(), lost);
                setMembersAside(window, ofLost);
                // A merged value may hold a backfill that is leaving.
                sql.update(
                        "UPDATE adjustments SET merged = false, merged_value = NULL"
                                + " WHERE window_s = ? AND window_start = ? AND merged AND NOT (%s) AND %s"
                                        .formatted(lost, ofLost),
                        window.sizeS(),
                        Instant.ofEpochSecond(window.startS()));
                setAside("adjustments", window, lost);
                sql.commit();
            }
        }
        // Those come back from the feed, and must not be made again by hand.
        sql.update("DELETE FROM superseded_adjustments WHERE position = ANY ('{%s}'::bigint[])".formatted(positions));
        sql.commit();
        checkedPosition = throughPosition;
    }

    /** One that the new cluster has too is left to it. */
    private void keepFlaws() {
        Cells flawed = cluster.unfinished().flaws().stream()
                .filter(flaw -> !flaw.awaitsWord())
                .map(Flaw::cells)
                .reduce(Cells.NONE, Cells::union);
        for (Cells.Stretch known : flawed.stretches()) {
            sql.update(
                    """
                    DELETE FROM missed WHERE reason = 'uncorrected' AND window_s = ? AND since >= ? AND until <= ?
                    AND coalesce(?::jsonb @> coalesce(tenants, 'true'), true)""",
                    known.windows().sizeS(),
                    Instant.ofEpochSecond(known.windows().fromS()),
                    Instant.ofEpochSecond(known.windows().toS()),
                    ObstacleSpans.tenants(known.tenants()));
        }
        sql.update(KEEP_FLAWS, inheritance.sharedUntil(sharedEras));
    }

    private long sharedRestatements() {
        return restatementsByEra.stream().mapToLong(Long::longValue).sum();
    }

    /** The newest shared one, as the last shared cluster numbered it. */
    private long lastSharedRestatement() {
        return restatementsByEra.isEmpty() ? 0 : restatementsByEra.get(restatementsByEra.size() - 1);
    }

    /** Those of an earlier takeover stay until its levels are compared. */
    private void markLostRestatements() {
        sql.update(
                "DELETE FROM restatements WHERE lost AND NOT EXISTS (SELECT FROM level_feed WHERE until < inherited_until)");
        sql.update("UPDATE restatements SET lost = true WHERE number > ?", sharedRestatements());
        sql.update(LOSE_UNLISTED, Long.MIN_VALUE, lastSharedRestatement());
    }

    /** Takes the size's marks back to what both clusters share. */
    private void rewind(long sizeS) {
        Long keptFromS = cluster.history().keptFromS().get(sizeS);
        Instant expired = keptFromS == null ? null : Instant.ofEpochSecond(keptFromS);
        Instant sealedBefore = Instant.ofEpochSecond(inheritance.windows().sealedBeforeS(sizeS, sharedEras));
        long position = inheritance.sharedPosition(sharedEras);
        long restatements = sharedRestatements();
        if (!inheritance.hasOnlyMoved(sharedEras)) {
            sql.update(KEEP_UNCONFIRMED, sealedBefore, sizeS, inheritance.sharedUntil(sharedEras));
        }
        sql.update(MISS_EXPIRED_LEVELS, sizeS, expired, cluster.clusterId());
        boolean noneStay = inheritance.windows().incomplete(sizeS).isEmpty();
        sql.update(CHOOSE_COMPARED, noneStay, sealedBefore, position, sizeS);
        sql.update(
                COMPARE_LEVELS,
                expired,
                Instant.ofEpochSecond(new LevelHistory(cluster.history(), cluster.settings()).sinceS()),
                sizeS,
                !inheritance.hasOnlyMoved(sharedEras),
                position,
                restatements);
        // A cluster that goes on from another's state goes on with its numbers too.
        boolean numbersGoOn =
                restatementsByEra.size() == cluster.history().eras().size();
        sql.update(
                "UPDATE level_feed SET source = ?, until = least(until, ?), position = least(position, ?),"
                        + " restatements = least(restatements, ?) WHERE window_s = ?",
                LevelCopier.source(cluster),
                sealedBefore,
                position,
                numbersGoOn ? lastSharedRestatement() : 0,
                sizeS);
        sql.update(
                "UPDATE sizes SET sealed_before = least(sealed_before, ?), restatements = least(restatements, ?) WHERE window_s = ?",
                sealedBefore,
                restatements,
                sizeS);
    }

    /** They are copied again, if the new cluster has the window. Otherwise the rest still count. */
    private void setMembersAside(Window window, String condition) {
        setAside("members", window, condition);
        if (cluster.history().kept().has(window)) {
            sql.update(
                    "DELETE FROM member_windows WHERE window_s = ? AND window_start = ?",
                    window.sizeS(),
                    Instant.ofEpochSecond(window.startS()));
        }
    }

    private void setAside(String table, Window window, String condition) {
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
