package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Breach;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Finding;
import dev.switchyard.core.ledger.reply.LedgerVitals;
import dev.switchyard.core.revision.LateStart;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard tells the root of the commits that it has applied: all but their rows. It states facts and not steps, so
 * the root may get it late, twice or never.
 *
 * @param timeS the shard's log time
 * @param comparisons over the shard's buckets alone
 * @param guarded null in entries up to release 0.2
 */
public record ShardReport(
        int shard,
        long timeS,
        List<LaneReport> lanes,
        List<Comparison> comparisons,
        LedgerVitals vitals,
        @Nullable Guarded guarded) {
    /** What the shard's guards have found: every breach that stands, and the next findings that the root lacks. */
    public record Guarded(List<Breach> breaches, List<Finding> findings) {}

    /**
     * One lane's progress.
     *
     * @param cursorsS for each of the shard's partitions, in order
     * @param marks every one that the root lacks, up to the lowest cursor
     * @param lateStarts likewise; null if there is none
     */
    public record LaneReport(
            Lane lane,
            long[] cursorsS,
            List<Mark> marks,
            @Nullable List<LateStart> lateStarts) {
        public LaneReport(Lane lane, long[] cursorsS, List<Mark> marks) {
            this(lane, cursorsS, marks, null);
        }
    }

    /**
     * Says that a build added rows to a window.
     *
     * @param tickS the amendment's tick; for rows from before the close, the time of the close
     */
    public record Mark(Window window, long tickS, String build) {}
}
