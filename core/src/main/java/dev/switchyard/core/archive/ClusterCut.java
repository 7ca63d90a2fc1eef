package dev.switchyard.core.archive;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.timeline.Timeline;
import java.util.List;

/**
 * What a restore needs beside events and frames, at one moment.
 *
 * @param start as a backup would begin
 * @param recorded by log, the backfills that are among its adjustments
 * @param inheritedThroughS an earlier cluster may have counted events up to this time, and left no identities
 */
public record ClusterCut(
        BackupRecord.Start start, List<BackfillCursor> recorded, long inheritedThroughS, Timeline timeline, Jobs jobs) {
    /** Its history counts only events that were logged before this time. Without those, their resends would count again. */
    long needsLogsThroughS() {
        return recorded.stream()
                .mapToLong(cursor -> Backfill.timeOfSerialS(cursor.newest()) + 1)
                .reduce(start.history().newest().timeS(), Math::max);
    }
}
