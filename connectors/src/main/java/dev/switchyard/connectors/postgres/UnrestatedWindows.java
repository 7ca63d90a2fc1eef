package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lists in the table {@code missed} the copies that a restatement may have left behind. It passes over the windows that
 * the cluster has expired, so their copies keep their totals, whether or not it changes a window of another size.
 */
record UnrestatedWindows(Sql sql, Selection selection, BackupRecord.Start cluster) {
    /** Before the cluster's first window, only adjustments can have been left behind. */
    private static final String LIST = """
            INSERT INTO missed SELECT size_s, first, past, 'unrestated', ?::jsonb
            FROM (SELECT ?::bigint AS size_s) AS size, LATERAL (
                SELECT greatest(?, least(?, min(window_start))) AS first, ?::timestamptz AS past
                FROM adjustments WHERE window_s = size_s) AS span
            WHERE first < past AND (
                EXISTS (SELECT FROM windows WHERE window_s = size_s AND window_start >= first AND window_start < past AND sealed)
                OR NOT EXISTS (SELECT FROM missed WHERE window_s = size_s AND reason = 'expired' AND since <= first AND past <= until))""" + ObstacleSpans.OR_WIDEN;

    private static final String END_LOST_FLAWS = """
            DELETE FROM missed WHERE reason = 'was_uncorrected' AND window_s = ? AND since >= ? AND until <= ?""";

    /** Call it in the transaction that shows the restatements. */
    void list() {
        for (long sizeS : selection.among(cluster.settings().windowsS())) {
            Long keptFromS = cluster.history().keptFromS().get(sizeS);
            for (Head head : restatements().unseenBy(sql, sizeS)) {
                if (keptFromS != null) {
                    list(head, sizeS, keptFromS);
                }
                if (head.tenant() == null && cluster.history().newest().heads().anyMatch(head::equals)) {
                    sql.update(
                            END_LOST_FLAWS,
                            sizeS,
                            Instant.ofEpochSecond(head.fromS()),
                            Instant.ofEpochSecond(head.untilS()));
                }
            }
        }
    }

    /**
     * Works out which restatements a schema of release 0.5 or earlier has had. Its sink listed only the spans of restated
     * adjustments. Windows expire in order, so those of the same restatement before such a span were passed over too.
     */
    void adoptOlderSchema(ClusterApi api) {
        if (sql.query("SELECT 1 FROM sizes WHERE restatements IS NULL").isEmpty()) {
            sql.commit();
            return;
        }
        long seen = seenByOlderSink(api);
        for (String size :
                sql.query("UPDATE sizes SET restatements = ? WHERE restatements IS NULL RETURNING window_s", seen)) {
            long sizeS = Long.parseLong(size);
            for (Head head : restatements().byNumber().headMap(seen, true).values()) {
                sql.query("""
                        SELECT extract(epoch FROM until)::bigint FROM missed
                        WHERE window_s = ? AND reason = 'unrestated' AND since < ? AND until > ? ORDER BY until DESC LIMIT 1""", sizeS, Instant.ofEpochSecond(head.untilS()), Instant.ofEpochSecond(head.fromS()))
                        .forEach(expiredS -> list(head, sizeS, Long.parseLong(expiredS)));
            }
        }
        sql.commit();
    }

    /** All of its cluster's, up to the first that has an adjustment which the schema lacks. */
    private long seenByOlderSink(ClusterApi api) {
        int eras = cluster.history().eras().size();
        int shared = Integer.parseInt(
                sql.query("SELECT least(?, CASE WHEN taking_over THEN shared_eras END) FROM feed", eras)
                        .get(0));
        long position = Long.parseLong(
                sql.query("SELECT coalesce(max(position), 0) FROM adjustments").get(0));
        sql.commit();
        if (shared < eras) {
            position =
                    Math.min(position, new Inheritance(cluster.history(), cluster.settings()).sharedPosition(shared));
        }
        NavigableMap<Long, Head> newestFirst = restatements().byNumber().descendingMap();
        AtomicLong seen = new AtomicLong(restatements().ofFirst(shared).count());
        AdjustmentPages.read(api, position, cluster.adjustedThrough(), null, page -> {
            for (Adjustment each : page.adjustments()) {
                long sizeS = Durations.parseSeconds(each.window());
                Instant now = Instant.ofEpochSecond(cluster.history().newest().timeS());
                if (each.reason().equals("restated") && selection.wants(sizeS, each.start(), now)) {
                    long startS = each.start().getEpochSecond();
                    Target cell = new Target(startS, startS + sizeS, each.tenant());
                    newestFirst.entrySet().stream()
                            .filter(head -> head.getValue().target().holds(cell))
                            .map(Map.Entry::getKey)
                            .findFirst()
                            .ifPresent(number -> seen.accumulateAndGet(number - 1, Math::min));
                }
            }
        });
        return seen.get();
    }

    private Restatements restatements() {
        return new Restatements(cluster.history().eras());
    }

    private void list(Head head, long sizeS, long expiredBeforeS) {
        sql.update(
                LIST,
                ObstacleSpans.tenants(Tenants.named(head.tenant())),
                sizeS,
                Instant.ofEpochSecond(Window.containing(sizeS, head.fromS() - 1).endS()),
                Instant.ofEpochSecond(new Inheritance(cluster.history(), cluster.settings()).firstStartS(sizeS)),
                Instant.ofEpochSecond(Window.containing(sizeS, Math.min(head.untilS(), expiredBeforeS))
                        .startS()));
    }
}
