package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import java.util.List;

/**
 * What the ledger knows that decides a log's next backfill step.
 *
 * @param heads oldest first
 */
public record BackfillStanding(BackfillCursor cursor, List<Head> heads) {
    public static final BackfillStanding START = new BackfillStanding(BackfillCursor.START, List.of());

    /** Whether that is the log's next step, and was billed by the present heads. */
    public boolean takes(AdjustmentSlice.Basis step) {
        return cursor.takes(step) && step.head() == Head.newestNumber(heads);
    }
}
