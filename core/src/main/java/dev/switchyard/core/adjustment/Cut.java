package dev.switchyard.core.adjustment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.worker.Build;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The adjustments at one moment.
 *
 * @param cursors by partition, which backfills are among them
 * @param leastBuilds by patched version, the oldest build whose adjustments are taken
 * @param due the sealed windows whose backfills are stale
 * @param epoch the ledger's newest
 * @param inheritedPosition the adjustments up to it came from a backup
 */
public record Cut(
        long newest,
        List<BackfillCursor> cursors,
        List<RestatedSpan> restated,
        Map<String, String> leastBuilds,
        List<StaleBackfills.Stale> due,
        long epoch,
        Unfinished unfinished,
        List<RestateRuns.Run> runs,
        List<Restaters.Span> restaters,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Restaters.Span> olderRestaters,
        long inheritedPosition) {
    public Era.Corrections corrections() {
        return new Era.Corrections(inheritedPosition, restaters, olderRestaters);
    }

    /** Null unless a patch has replaced one of these builds, by version. A node's own copy of the builds may be old. */
    public @Nullable String objectionTo(Map<String, String> builds) {
        return Build.isAnyOlder(builds, leastBuilds)
                ? "a patch has replaced " + String.join(" or ", builds.values()) + ", which this node was using"
                : null;
    }
}
