package dev.switchyard.connectors.postgres;

import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.invoice.SealedWindows;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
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

    /** A lost cluster's sealed windows whose adjustments or levels were still awaited, or not copied yet, will never get them. */
    private static final String MISS_UNFINISHED = """
            INSERT INTO missed SELECT window_s, window_start, upper(span), 'was_uncorrected',
                CASE WHEN every(tenants IS NOT NULL) THEN jsonb_agg(DISTINCT tenant) END
            FROM windows JOIN sizes USING (window_s)
            CROSS JOIN tstzrange(window_start, window_start + window_s * interval '1 s') AS span
            CROSS JOIN LATERAL (
                SELECT tenants FROM jsonb_to_recordset(awaited) AS (since_s bigint, until_s bigint, tenants jsonb)
                WHERE since_s < extract(epoch FROM upper(span)) AND until_s > extract(epoch FROM window_start)
                UNION ALL
                SELECT NULL WHERE NOT span <@ ANY (whole_spans)) AS unfinished
            LEFT JOIN jsonb_array_elements(tenants) AS tenant ON true
            WHERE whole_before IS NULL AND whole_spans <> '{}' AND sealed AND window_s = ? AND window_start >= ? AND window_start < ?
            GROUP BY 1, 2, 3""" + ObstacleSpans.OR_WIDEN;

    /** A sink of release 0.5 left only {@code sealed_before}. */
    private static final String MISS_UNCOPIED = """
            INSERT INTO missed SELECT window_s, since, ?, 'uncopied', NULL, ? FROM sizes,
                greatest('epoch', CASE WHEN isfinite(whole_before) THEN whole_before ELSE sealed_before END) AS since
            WHERE window_s = ? AND whole_before IS NOT NULL AND since < ?""" + ObstacleSpans.OR_WIDEN;

    /** A sink that began later shares the row of {@link #MISS_UNCOPIED}, and only the rest of its span is still to be copied. */
    private static final String CUT_COPIED = """
            WITH begun AS (
                DELETE FROM missed USING sizes
                WHERE missed.window_s = ? AND sizes.window_s = missed.window_s AND reason = 'uncopied' AND since < whole_before
                RETURNING missed.window_s, whole_before, until, seen_at)
            INSERT INTO missed SELECT window_s, whole_before, max(until), 'uncopied', NULL, max(seen_at) FROM begun
            WHERE whole_before < until GROUP BY 1, 2""" + ObstacleSpans.OR_WIDEN;

    /** Its rows get no more amendments or adjustments, so they leave the view. */
    void hideDroppedSizes() {
        schema.requireOwned();
        for (long sizeS : settings.windowsS()) {
            sql.update("INSERT INTO sizes (window_s, restatements) VALUES (?, 0) ON CONFLICT DO NOTHING", sizeS);
            if (!schema.selection().has(sizeS)
                    && sql.update("UPDATE sizes SET copied = false WHERE window_s = ? AND copied", sizeS) > 0) {
                LOG.warn(
                        "--window leaves out {}, so adjusted_totals has no rows of that size, and period_totals refuses a period that holds such a window",
                        Durations.format(sizeS));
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
        sql.update("DELETE FROM missed WHERE reason IN ('incomplete', 'unsealed')");
        Instant backedUp = Era.firstLossAfter(
                Long.MIN_VALUE, history.eras(), history.newest().completeFromS());
        if (backedUp != null) {
            LOG.warn("The cluster's {}", InvoiceStanding.describeLoss(backedUp));
        }
        Inheritance inheritance = new Inheritance(history, settings);
        for (long sizeS : settings.windowsS()) {
            if (schema.selection().has(sizeS)) {
                List<WindowRun> incomplete = inheritance.windows().incomplete(sizeS);
                incomplete.forEach(span -> missUncopied(sizeS, span, inheritance));
                missUnfinished(sizeS, incomplete);
            }
        }
        sql.commit();
    }

    /**
     * Call it before a pass. Windows come in any order, and their adjustments and levels after them. That is harmless for those that
     * the last pass had as final, since the view then shows an earlier state of them. The others are listed until {@link #show}.
     */
    void noteUncopied(History before, Instant logTime) {
        schema.requireOwned();
        for (long sizeS : schema.selection().among(settings.windowsS())) {
            Instant sealedBefore = sealedBefore(before, sizeS);
            sql.update(
                    MISS_UNCOPIED,
                    sealedBefore,
                    logTime,
                    sizeS,
                    sealedBefore.minusSeconds(settings.latenessS() + sizeS));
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
        for (long sizeS : schema.selection().among(settings.windowsS())) {
            sql.update(
                    "UPDATE sizes SET kept_from = greatest(kept_from, ?::timestamptz) WHERE window_s = ?",
                    schema.selection().firstKept(sizeS, logTime),
                    sizeS);
            Long expiredS = after.keptFromS().get(sizeS);
            if (expiredS != null) {
                noteExpired(sizeS, expiredS, new Inheritance(after, settings));
            }
            sql.update("UPDATE sizes SET sealed_before = ? WHERE window_s = ?", sealedBefore(before, sizeS), sizeS);
        }
    }

    /** Of the sizes that have been pruned. */
    Map<Long, Instant> keptFrom() {
        Map<Long, Instant> keptFrom = sql
                .query("SELECT " + Sql.WINDOW + " FROM (SELECT window_s, kept_from AS window_start FROM sizes) AS first"
                        + " WHERE isfinite(window_start)")
                .stream()
                .map(Sql::window)
                .collect(Collectors.toMap(Window::sizeS, first -> Instant.ofEpochSecond(first.startS())));
        sql.commit();
        return keptFrom;
    }

    /** Lets queries have all that a pass has stored. If another sink has stored more meanwhile, what that awaits stays. */
    void show(History before, BackupRecord.Start cluster, ObstacleSpans obstacles) {
        sql.update(
                "DELETE FROM missed WHERE reason = 'uncopied' AND seen_at <= ?",
                Instant.ofEpochSecond(before.newest().timeS()));
        for (long sizeS : schema.selection().among(settings.windowsS())) {
            sql.update(
                    """
                    UPDATE sizes SET copied = true, restatements = greatest(restatements, ?),
                        whole_before = greatest(whole_before, least(?, (SELECT until FROM level_feed WHERE window_s = sizes.window_s))),
                        whole_spans = coalesce((SELECT '{}'::tstzrange[] FROM level_feed WHERE window_s = sizes.window_s), ?::tstzrange[]),
                        awaited = ?::jsonb || CASE WHEN adjustment_position > ? OR whole_before > ? THEN awaited ELSE '[]' END
                    FROM feed WHERE window_s = ?""",
                    new Restatements(cluster.history().eras()).count(),
                    sealedBefore(before, sizeS),
                    sealedLater(before, sizeS),
                    obstacles.awaited(sizeS),
                    cluster.adjustedThrough(),
                    sealedBefore(cluster.history(), sizeS),
                    sizeS);
            sql.update(CUT_COPIED, sizeS);
        }
    }

    /** Call it once the older windows of a wider choice are back, unless another sink has pruned since they began there. */
    void widen(long sizeS, Instant keptFrom, Instant logTime) {
        if (schema.selection().has(sizeS)) {
            sql.update(
                    "UPDATE sizes SET kept_from = coalesce(?::timestamptz, '-infinity') WHERE window_s = ? AND kept_from = ?",
                    schema.selection().firstKept(sizeS, logTime),
                    sizeS,
                    keptFrom);
        }
    }

    /** Makes every invoice wait until the next {@link #show}. */
    void hold(String why) {
        sql.update("UPDATE sizes SET awaited = ?::jsonb", ObstacleSpans.allAwaited(why));
    }

    private Instant sealedBefore(History history, long sizeS) {
        return Instant.ofEpochSecond(new SealedWindows(history, settings)
                .sealedBeforeS(sizeS, history.eras().size()));
    }

    /** The sealed spans behind a stuck window, as an array. Their levels would depend on that window. */
    private String sealedLater(History history, long sizeS) {
        long stuckS = sealedBefore(history, sizeS).getEpochSecond();
        return new SealedWindows(history, settings)
                .sealed(sizeS).stream()
                        .filter(span -> span.fromS() > stuckS)
                        .map(span -> "\"[%s,%s)\""
                                .formatted(Instant.ofEpochSecond(span.fromS()), Instant.ofEpochSecond(span.toS())))
                        .collect(Collectors.joining(",", "{", "}"));
    }

    /** Once for each takeover, so that an operator can accept the windows. */
    private void missUnfinished(long sizeS, List<WindowRun> incomplete) {
        for (WindowRun span : incomplete) {
            sql.update(MISS_UNFINISHED, sizeS, Instant.ofEpochSecond(span.fromS()), Instant.ofEpochSecond(span.toS()));
        }
        sql.update("UPDATE sizes SET whole_spans = '{}' WHERE window_s = ? AND whole_before IS NULL", sizeS);
    }

    /** A window that the old cluster gave as final stays in {@code known_totals}: there is no other copy. It is listed unless it had sealed before the next cluster was founded. */
    private void missUncopied(long sizeS, WindowRun span, Inheritance inheritance) {
        long sinceS = span.fromS();
        Instant restoredAt = restoredAt(span, inheritance.history());
        for (String found : sql.query(
                "SELECT " + Sql.WINDOW + " FROM windows"
                        + " WHERE window_s = ? AND window_start >= ? AND window_start < ? ORDER BY window_start",
                sizeS,
                Instant.ofEpochSecond(span.fromS()),
                Instant.ofEpochSecond(span.toS()))) {
            Window copied = Sql.window(found);
            missIncomplete(sizeS, sinceS, copied.startS(), restoredAt);
            sinceS = copied.endS();
            if (inheritance.wasOpenInTwoClusters(copied)) {
                sql.update(
                        "INSERT INTO missed VALUES (?, ?, ?, 'unsealed') ON CONFLICT DO NOTHING",
                        sizeS,
                        Instant.ofEpochSecond(copied.startS()),
                        Instant.ofEpochSecond(copied.endS()));
            }
        }
        missIncomplete(sizeS, sinceS, span.toS(), restoredAt);
        sql.update(
                "INSERT INTO missed SELECT window_s, window_start, window_start + window_s * interval '1 s', 'unsealed'"
                        + " FROM windows WHERE window_s = ? AND window_start >= ? AND window_start < ? AND NOT sealed"
                        + " ON CONFLICT DO NOTHING",
                sizeS,
                Instant.ofEpochSecond(span.fromS()),
                Instant.ofEpochSecond(span.toS()));
        LOG.warn(
                "Windows of {} from {} until {} are incomplete after a restore. The table missed lists those that the"
                        + " schema has no sealed totals of",
                Durations.format(sizeS),
                Instant.ofEpochSecond(span.fromS()),
                Instant.ofEpochSecond(span.toS()));
    }

    /** When the restore began that first left these windows incomplete. Any earlier adjustment of theirs is the lost cluster's. */
    private static Instant restoredAt(WindowRun incomplete, History history) {
        List<Era> eras = history.eras();
        int heir = 1;
        while (heir < eras.size() - 1 && eras.get(heir).completeFromS() <= incomplete.fromS()) {
            heir++;
        }
        long foundedS = heir < eras.size() - 1 ? eras.get(heir).foundedS() : history.foundedS();
        return Instant.ofEpochSecond(
                Objects.requireNonNullElse(eras.get(heir - 1).restoredAtS(), foundedS));
    }

    private void missIncomplete(long sizeS, long sinceS, long untilS, Instant restoredAt) {
        if (sinceS < untilS) {
            sql.update(
                    "INSERT INTO missed VALUES (?, ?, ?, 'incomplete', NULL, ?) ON CONFLICT DO NOTHING",
                    sizeS,
                    Instant.ofEpochSecond(sinceS),
                    Instant.ofEpochSecond(untilS),
                    restoredAt);
        }
    }

    /** It passes over incomplete windows, whose copies never seal: {@link #noteIncomplete} speaks for those. */
    private void noteExpired(long sizeS, long expiredS, Inheritance inheritance) {
        Instant expired = Instant.ofEpochSecond(expiredS);
        Instant first = Instant.ofEpochSecond(inheritance.firstStartS(sizeS));
        sql.update(BOUND_OLDEST, sizeS, first);
        Instant earliest = first;
        boolean missed = false;
        for (WindowRun span : inheritance.windows().incomplete(sizeS)) {
            missed |= missUnsealed(sizeS, earliest, Instant.ofEpochSecond(Math.min(span.fromS(), expiredS)));
            earliest = Instant.ofEpochSecond(span.toS());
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
