package dev.switchyard.core.revision;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.worker.Build;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's corrections at one moment.
 *
 * @param newest the last adjustment's position
 * @param cursors by log, which backfills are among the adjustments
 * @param heads oldest first, with those of earlier clusters
 * @param due the orders whose windows have sealed
 * @param ended the last few drafts
 * @param leastBuilds by patched version, the oldest build whose adjustments are taken
 * @param epoch the ledger's newest
 * @param inheritedPosition the adjustments up to it came from a backup
 * @param marks of the recomputes that have orders, from the second cluster version on
 * @param work what is under way, from the third cluster version on
 */
public record Cut(
        long newest,
        List<BackfillCursor> cursors,
        List<Head> heads,
        Unfinished unfinished,
        List<Order> due,
        List<Draft> drafts,
        List<Ended> ended,
        Map<String, String> leastBuilds,
        long epoch,
        long inheritedPosition,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecomputeMark> marks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Work> work) {
    public Cut {
        marks = Objects.requireNonNullElse(marks, List.of());
        work = Objects.requireNonNullElse(work, List.of());
    }

    /** @param adjustments how many it published; null if it did not take effect */
    public record Ended(long draft, @Nullable Long adjustments) {}

    public List<Head> ownHeads() {
        return heads.stream().filter(head -> !head.cameWithBackup()).toList();
    }

    /** Null unless a patch has replaced one of these builds, by version. A node's own copy of the builds may be old. */
    public @Nullable String objectionTo(Map<String, String> builds) {
        return Build.isAnyOlder(builds, leastBuilds)
                ? "a patch has replaced " + String.join(" or ", builds.values()) + ", which this node was using"
                : null;
    }

    /** Empty once it has ended. */
    public Optional<Draft> draft(long id) {
        return drafts.stream().filter(draft -> draft.id() == id).findAny();
    }

    /** Empty once it has ended. */
    public Optional<Work> work(long id) {
        return work.stream().filter(each -> each.id() == id).findAny();
    }

    /** How many adjustments that draft has published; empty unless it has taken effect. */
    public Optional<Long> publishedBy(long id) {
        return ended.stream()
                .filter(each -> each.draft == id)
                .findAny()
                .map(Ended::adjustments)
                .or(() -> work(id).map(Work::published));
    }
}
