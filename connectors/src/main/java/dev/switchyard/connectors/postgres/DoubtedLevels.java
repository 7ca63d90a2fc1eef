package dev.switchyard.connectors.postgres;

import dev.switchyard.core.level.LevelDoubt;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists in the table {@code missed} the windows of one size whose levels are in doubt, so that the view refuses them.
 *
 * @param timeS the cluster's, past which this pass copies no level
 */
record DoubtedLevels(Sql sql, long sizeS, List<LevelDoubt> doubts, long timeS) {
    private static final Logger LOG = LoggerFactory.getLogger(DoubtedLevels.class);

    /** Call it before any level is stored. An open doubt grows with each pass, since the view pays for each listed window. */
    void add() {
        for (LevelDoubt doubt : doubts) {
            Instant since = Instant.ofEpochSecond(sinceS(doubt));
            Instant until = Instant.ofEpochSecond(
                    Math.min(untilS(doubt), Window.containing(sizeS, timeS).endS()));
            if (!since.isBefore(until)) {
                continue;
            }
            if (sql.update(
                            "INSERT INTO missed VALUES (?, ?, ?, 'levels_in_doubt') ON CONFLICT DO NOTHING",
                            sizeS,
                            since,
                            until)
                    > 0) {
                LOG.warn("The table missed lists the windows of {} s from {} on: {}", sizeS, since, doubt.describe());
            }
            sql.update(
                    "UPDATE missed SET until = ? WHERE window_s = ? AND since = ? AND reason = 'levels_in_doubt' AND until < ?",
                    until,
                    sizeS,
                    since,
                    until);
        }
    }

    /** Call it once the levels are up to date, since a restatement that ends a doubt also changes them. */
    void dropOthers() {
        Map<Long, Long> untilS = doubts.stream().collect(Collectors.toMap(this::sinceS, this::untilS, Math::max));
        int dropped = sql.update("""
                DELETE FROM missed WHERE window_s = ? AND reason = 'levels_in_doubt'
                AND extract(epoch FROM until) > coalesce((?::jsonb ->> extract(epoch FROM since)::bigint::text)::numeric, 0)""", sizeS, Json.MAPPER.valueToTree(untilS).toString());
        if (dropped > 0) {
            add();
        }
        sql.commit();
    }

    private long sinceS(LevelDoubt doubt) {
        return Math.max(0, doubt.first(sizeS).startS());
    }

    private long untilS(LevelDoubt doubt) {
        return doubt.isOpen()
                ? doubt.untilS()
                : Window.containing(sizeS, doubt.untilS() - 1).endS();
    }
}
