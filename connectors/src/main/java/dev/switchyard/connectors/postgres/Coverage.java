package dev.switchyard.connectors.postgres;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the tables {@code sizes} and {@code missed}, by which the view refuses windows whose totals are not known. A
 * missing window may be empty, so only the time can tell that one expired before it was copied.
 */
record Coverage(Sql sql, Schema schema, Settings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(Coverage.class);

    private static final String MISS = """
            INSERT INTO missed SELECT window_s, %1$s, %2$s
            FROM sizes, (SELECT ?::timestamptz AS earliest, ?::timestamptz AS expired) AS cluster
            WHERE window_s = ? AND %1$s < %2$s
            ON CONFLICT (window_s, since, reason) DO UPDATE SET until = excluded.until WHERE missed.until < excluded.until
            """;

    /** A wider --window cannot bring these back, but would bring their adjustments. */
    private static final String MISS_PRUNED = MISS.formatted("earliest", "least(kept_from, expired)");

    /** Sinks up to 0.4 moved {@code sealed_before} past windows that were held up. */
    private static final String MISS_UNSEALED = MISS.formatted("""
            greatest(earliest, least(sealed_before, (
                SELECT min(window_start) FROM windows WHERE window_s = sizes.window_s AND NOT sealed AND window_start >= (
                    SELECT greatest(max(until), earliest, '-infinity') FROM missed
                    WHERE window_s = sizes.window_s AND reason = 'expired'))))""", "expired");

    /** Sinks up to 0.4 began a span at -infinity, whether or not it could hold events. The view refuses only one that has a start. */
    private static final String BOUND_OLDEST = """
            WITH endless AS (
                DELETE FROM missed WHERE window_s = ? AND since = '-infinity' AND reason = 'expired' RETURNING *)
            INSERT INTO missed SELECT window_s, earliest, until FROM endless, (SELECT ?::timestamptz AS earliest) AS cluster
            WHERE earliest < until
            ON CONFLICT (window_s, since, reason) DO UPDATE SET until = excluded.until WHERE missed.until < excluded.until""";

    /** The restored cluster's totals are known to lack these, until the operator has seen to them and deleted them. */
    private static final String MISS_SUPERSEDED = """
            INSERT INTO missed SELECT window_s, window_start, window_start + window_s * interval '1 s', 'superseded'
            FROM (SELECT window_s, window_start FROM superseded_totals
                UNION SELECT window_s, window_start FROM superseded_adjustments) AS aside
            ON CONFLICT DO NOTHING""";

    /** Its rows get no more amendments or adjustments, so they leave the view. */
    void hideDroppedSizes() {
        schema.requireOwned();
        for (long sizeS : settings.windowsS()) {
            sql.update("INSERT INTO sizes (window_s) VALUES (?) ON CONFLICT DO NOTHING", sizeS);
            if (!schema.selection().has(sizeS)
                    && sql.update("UPDATE sizes SET copied = false WHERE window_s = ? AND copied", sizeS) > 0) {
                LOG.warn(
                        "--window leaves out {}, so adjusted_totals has no rows of that size", Durations.format(sizeS));
            }
        }
        sql.commit();
    }

    /**
     * The feed leaves out incomplete windows but not their adjustments, so call it before those are stored. It replaces the
     * spans, since a restore from a later backup has fewer.
     */
    void noteIncomplete(History history) {
        schema.requireOwned();
        sql.update("DELETE FROM missed WHERE reason IN ('incomplete', 'unsealed', 'superseded')");
        sql.update(MISS_SUPERSEDED);
        Instant backedUp = Era.firstLossAfter(
                Long.MIN_VALUE, history.eras(), history.newest().completeFromS());
        if (backedUp != null) {
            LOG.warn("The cluster's {}", InvoiceStanding.describeLoss(backedUp));
        }
        Inheritance inheritance = new Inheritance(history, settings);
        for (long sizeS : settings.windowsS()) {
            if (schema.selection().has(sizeS)) {
                inheritance.incomplete(sizeS).forEach(span -> missUncopied(sizeS, span, inheritance));
            }
        }
        sql.commit();
    }

    /**
     * Call it once the feed of windows has been read to its end, and before their adjustments are stored.
     *
     * @param before the cluster's history from before that read
     * @param logTime by which that read passed over old windows
     */
    void noteCopied(History before, History after, Instant logTime) {
        schema.requireOwned();
        for (long sizeS : settings.windowsS()) {
            if (schema.selection().has(sizeS)) {
                Instant keptFrom = schema.selection().firstKept(sizeS, logTime);
                Long expiredS = after.keptFromS().get(sizeS);
                if (expiredS != null) {
                    noteExpired(sizeS, expiredS, new Inheritance(after, settings));
                }
                // A stuck job or a recompute keeps a window from sealing when it is due.
                long sealedS = Math.min(before.newest().timeS(), before.newest().sealedThroughS())
                        - Math.max(settings.latenessS(), settings.graceS());
                sql.update(
                        "UPDATE sizes SET sealed_before = ?, kept_from = coalesce(?::timestamptz, '-infinity')"
                                + " WHERE window_s = ?",
                        Instant.ofEpochSecond(Window.containing(sizeS, sealedS).startS()),
                        keptFrom,
                        sizeS);
            }
        }
        sql.commit();
    }

    /** Call it once adjustments are stored too. */
    void showCopiedSizes() {
        schema.requireOwned();
        for (long sizeS : settings.windowsS()) {
            if (schema.selection().has(sizeS)) {
                sql.update("UPDATE sizes SET copied = true WHERE window_s = ? AND NOT copied", sizeS);
            }
        }
        sql.commit();
    }

    /** A window that the old cluster gave as final stays in {@code known_totals}: there is no other copy. It is listed unless it had sealed before the next cluster was founded. */
    private void missUncopied(long sizeS, Inheritance.Span span, Inheritance inheritance) {
        long sinceS = span.sinceS();
        for (String found : sql.query(
                "SELECT " + Sql.WINDOW + " FROM windows"
                        + " WHERE window_s = ? AND window_start >= ? AND window_start < ? ORDER BY window_start",
                sizeS,
                Instant.ofEpochSecond(span.sinceS()),
                Instant.ofEpochSecond(span.untilS()))) {
            Window copied = Sql.window(found);
            missIncomplete(sizeS, sinceS, copied.startS());
            sinceS = copied.endS();
            if (inheritance.wasOpenInTwoClusters(copied)) {
                sql.update(
                        "INSERT INTO missed VALUES (?, ?, ?, 'unsealed') ON CONFLICT DO NOTHING",
                        sizeS,
                        Instant.ofEpochSecond(copied.startS()),
                        Instant.ofEpochSecond(copied.endS()));
            }
        }
        missIncomplete(sizeS, sinceS, span.untilS());
        sql.update(
                "INSERT INTO missed SELECT window_s, window_start, window_start + window_s * interval '1 s', 'unsealed'"
                        + " FROM windows WHERE window_s = ? AND window_start >= ? AND window_start < ? AND NOT sealed"
                        + " ON CONFLICT DO NOTHING",
                sizeS,
                Instant.ofEpochSecond(span.sinceS()),
                Instant.ofEpochSecond(span.untilS()));
        LOG.warn(
                "Windows of {} from {} until {} are incomplete after a restore. The table missed lists those that the"
                        + " schema has no sealed totals of",
                Durations.format(sizeS),
                Instant.ofEpochSecond(span.sinceS()),
                Instant.ofEpochSecond(span.untilS()));
    }

    private void missIncomplete(long sizeS, long sinceS, long untilS) {
        if (sinceS < untilS) {
            sql.update(
                    "INSERT INTO missed VALUES (?, ?, ?, 'incomplete') ON CONFLICT DO NOTHING",
                    sizeS,
                    Instant.ofEpochSecond(sinceS),
                    Instant.ofEpochSecond(untilS));
        }
    }

    /** It passes over incomplete windows, whose copies never seal: {@link #noteIncomplete} speaks for those. */
    private void noteExpired(long sizeS, long expiredS, Inheritance inheritance) {
        Instant expired = Instant.ofEpochSecond(expiredS);
        Instant first = Instant.ofEpochSecond(inheritance.firstStartS(sizeS));
        sql.update(BOUND_OLDEST, sizeS, first);
        Instant earliest = first;
        boolean missed = false;
        for (Inheritance.Span span : inheritance.incomplete(sizeS)) {
            missed |= missUnsealed(sizeS, earliest, Instant.ofEpochSecond(Math.min(span.sinceS(), expiredS)));
            earliest = Instant.ofEpochSecond(span.untilS());
        }
        missed |= missUnsealed(sizeS, earliest, expired);
        sql.update(MISS_PRUNED, first, expired, sizeS);
        if (missed) {
            LOG.warn(
                    "Windows of {} before {} expired before the sink had them sealed. The table missed lists them, and"
                            + " adjusted_totals refuses them",
                    Durations.format(sizeS),
                    expired);
        }
    }

    private boolean missUnsealed(long sizeS, Instant earliest, Instant until) {
        return sql.update(MISS_UNSEALED, earliest, until, sizeS) > 0;
    }
}
