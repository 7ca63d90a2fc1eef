package dev.switchyard.connectors.postgres;

import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Lists in the table {@code missed} the copies that a restatement may have left behind. It passes over the windows that
 * the cluster has expired, so their copies keep the totals that it has corrected in windows of another size.
 */
final class UnrestatedWindows {
    private static final String LIST = """
            INSERT INTO missed
            SELECT *, 'unrestated' FROM (SELECT ?::bigint AS size_s, ?::timestamptz AS first, ?::timestamptz AS past) AS span
            WHERE NOT EXISTS (SELECT FROM adjustments WHERE position = ?) AND NOT EXISTS (
                SELECT FROM missed WHERE window_s = size_s AND reason = 'expired' AND since <= first AND past <= until)
            ON CONFLICT (window_s, since, reason) DO UPDATE SET until = excluded.until WHERE missed.until < excluded.until""";

    private record Span(long sizeS, long sinceS, long untilS) {}

    private final Sql sql;
    private final Selection selection;
    private final Map<Long, Long> keptFromS;
    /** Each with the position of its last adjustment. */
    private final Map<Span, Long> noted = new HashMap<>();

    /** @param keptFromS by size, where the cluster's windows begin, as of no earlier than the restatements */
    UnrestatedWindows(Sql sql, Selection selection, Map<Long, Long> keptFromS) {
        this.sql = sql;
        this.selection = selection;
        this.keptFromS = keptFromS;
    }

    /** Takes each window that has a restated adjustment. */
    void note(Window restated, long position) {
        keptFromS.forEach((sizeS, firstKeptS) -> {
            long sinceS = Window.containing(sizeS, restated.startS()).startS();
            long untilS = Math.min(
                    firstKeptS, Window.containing(sizeS, restated.endS() - 1).endS());
            // The restatement came before the expiry of its own window, and so of any that expires no sooner.
            boolean expiresSooner = firstKeptS > keptFromS.getOrDefault(restated.sizeS(), Long.MIN_VALUE);
            if (expiresSooner && selection.has(sizeS) && sinceS < untilS) {
                noted.put(new Span(sizeS, sinceS, untilS), position);
            }
        });
    }

    /** Call it just before those adjustments are stored, in their transaction. Those that are only read again do not count. */
    void list() {
        noted.forEach((span, position) -> sql.update(
                LIST, span.sizeS, Instant.ofEpochSecond(span.sinceS), Instant.ofEpochSecond(span.untilS), position));
        noted.clear();
    }
}
