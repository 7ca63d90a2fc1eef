package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows that decides a log's next backfill step.
 *
 * @param restaters oldest first
 */
public record BackfillStanding(BackfillCursor cursor, List<Restaters.Span> restaters) {
    public static final BackfillStanding START = new BackfillStanding(BackfillCursor.START, List.of());

    /** The number of the newest restatement; 0 if there is none. */
    public long restatements() {
        return restaters.isEmpty() ? 0 : restaters.get(restaters.size() - 1).number();
    }

    /** Null if the window was never restated. */
    public Restaters.@Nullable Span restaterOf(Window window) {
        return Restaters.lastOf(window, restaters).orElse(null);
    }
}
