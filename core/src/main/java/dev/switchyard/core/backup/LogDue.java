package dev.switchyard.core.backup;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.protocol.Settings;
import java.util.List;

/**
 * What one input log says to a backup that is about to begin.
 *
 * @param dueS once the owners have committed through this log time, the ledger has all its events, backfills aside
 * @param closed whether it takes no more events
 * @param waiting the backfills that the ledger lacked, after a short wait
 */
public record LogDue(long dueS, boolean closed, List<WaitingBackfills> waiting) {
    /** For a log that cannot vouch for any time. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    /** @param knownLogs an asker that has missed a split does not ask every log, so nothing can be vouched for */
    public static LogDue of(PartitionState state, Settings settings, int knownLogs) {
        return new LogDue(
                state.routing().logs(settings) > knownLogs ? UNKNOWN : state.dueS(),
                state.routing().closed(),
                List.of());
    }

    public LogDue lacking(List<WaitingBackfills> backfills) {
        return new LogDue(UNKNOWN, closed, backfills);
    }
}
