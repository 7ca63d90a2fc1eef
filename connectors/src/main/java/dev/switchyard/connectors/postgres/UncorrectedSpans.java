package dev.switchyard.connectors.postgres;

import dev.switchyard.core.adjustment.LostCorrection;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists in the table {@code missed} the spans whose corrections will never be finished, so that no invoice is made of them unawares. */
final class UncorrectedSpans {
    private static final Logger LOG = LoggerFactory.getLogger(UncorrectedSpans.class);

    private static final String LIST = """
            INSERT INTO missed VALUES (?, ?, ?, 'uncorrected')
            ON CONFLICT (window_s, since, reason) DO UPDATE SET until = excluded.until WHERE missed.until < excluded.until""";

    private final Sql sql;
    private final Schema schema;
    private final List<Long> sizesS;
    /** Null until the table is known to hold these and no others. */
    private @Nullable List<LostCorrection> listed;

    UncorrectedSpans(Sql sql, Schema schema, List<Long> sizesS) {
        this.sql = sql;
        this.schema = schema;
        this.sizesS = sizesS.stream().filter(schema.selection()::has).toList();
    }

    /** Call it before the adjustments of an abandoned restatement are stored. */
    void add(List<LostCorrection> lost) {
        if (!lost.equals(listed)) {
            listed = null;
            schema.requireOwned();
            lost.forEach(this::list);
            sql.commit();
        }
    }

    /** Call it once all adjustments are stored, since a span leaves the list when a restatement has put it right. */
    void keepOnly(List<LostCorrection> lost) {
        if (!lost.equals(listed)) {
            schema.requireOwned();
            sql.update("DELETE FROM missed WHERE reason = 'uncorrected'");
            lost.forEach(this::list);
            sql.commit();
            listed = lost;
            lost.forEach(each -> LOG.warn("The table missed lists a span as uncorrected: {}", each.describe()));
        }
    }

    private void list(LostCorrection lost) {
        for (long sizeS : sizesS) {
            if (lost.concernsSize(sizeS)) {
                sql.update(
                        LIST,
                        sizeS,
                        Instant.ofEpochSecond(
                                Window.containing(sizeS, lost.fromS()).startS()),
                        Instant.ofEpochSecond(
                                Window.containing(sizeS, lost.untilS() - 1).endS()));
            }
        }
    }
}
