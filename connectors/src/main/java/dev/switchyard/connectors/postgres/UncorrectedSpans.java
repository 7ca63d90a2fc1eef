package dev.switchyard.connectors.postgres;

import dev.switchyard.core.revision.Flaw;
import dev.switchyard.protocol.WindowRun;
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
    private @Nullable List<Flaw> listed;

    UncorrectedSpans(Sql sql, Schema schema, List<Long> sizesS) {
        this.sql = sql;
        this.schema = schema;
        this.sizesS = sizesS.stream().filter(schema.selection()::has).toList();
    }

    /** Call it before the adjustments of an abandoned restatement are stored. */
    void add(List<Flaw> lost) {
        if (!lost.equals(listed)) {
            listed = null;
            schema.requireOwned();
            lost.forEach(this::list);
            sql.commit();
        }
    }

    /** Call it once all adjustments are stored, since a span leaves the list when a restatement has put it right. */
    void keepOnly(List<Flaw> lost) {
        if (!lost.equals(listed)) {
            schema.requireOwned();
            sql.update("DELETE FROM missed WHERE reason = 'uncorrected'");
            lost.forEach(this::list);
            sql.commit();
            listed = lost;
            lost.forEach(each -> LOG.warn("The table missed lists a span as uncorrected: {}", each.describe()));
        }
    }

    private void list(Flaw lost) {
        for (WindowRun run : lost.cells().runs()) {
            if (sizesS.contains(run.sizeS())) {
                sql.update(LIST, run.sizeS(), Instant.ofEpochSecond(run.fromS()), Instant.ofEpochSecond(run.toS()));
            }
        }
    }
}
