package dev.switchyard.core.revision;

import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import org.jspecify.annotations.Nullable;

/**
 * Says that late events have started keys at a time before the {@link LevelPatch} in an epoch had taken over. Their stops may have come first, and left no row.
 *
 * @param fromS none is earlier
 * @param tickS that of the last commit which brought one
 */
public record LateStart(long epoch, long fromS, BucketSet buckets, long tickS) {
    /** The row's change, if it is such a start. */
    public static @Nullable LevelChange in(
            RowReader row, Window window, LevelPatch patch, Routing routing, Settings settings) {
        LevelChange change = LevelChange.of(row);
        return change != null
                        && row.sum().toBigDecimal().signum() != 0
                        && patch.meters().contains(row.meter())
                        && patch.mayHaveMissed(change.timeS(), routing, settings)
                        && routing.at(window.startS()).owner(row.bucket()).equals(patch.version())
                ? change
                : null;
    }

    LateStart and(LateStart other) {
        return new LateStart(
                epoch, Math.min(fromS, other.fromS), buckets.union(other.buckets), Math.max(tickS, other.tickS));
    }
}
