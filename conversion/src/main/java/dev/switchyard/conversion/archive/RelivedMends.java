package dev.switchyard.conversion.archive;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.revision.RecomputeMark;
import dev.switchyard.core.worker.Build;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The recomputes whose backfills the lost cluster had yet to mend. A {@link RecomputeMark} has a place in each old log, and new logs
 * mix those. So each mark gets a tick: the backfills that it had passed are logged before that, and all others from then on.
 */
final class RelivedMends {
    record Mend(RecomputeMark old, long tickS) {
        Recompute inherited() {
            return old.recompute().inheritedAt(tickS);
        }
    }

    private final RestorePoint point;
    private final BackupRecord.Start backup;
    private final Map<String, Build> kept = new HashMap<>();
    private final List<Mend> mends = new ArrayList<>();

    RelivedMends(RestorePoint point, ClusterCut cut) {
        this.point = point;
        backup = cut.start();
        kept.putAll(cut.jobs().keptBuilds());
        kept.putAll(point.jobs().keptBuilds());
        long tickS = point.firstTickS() - 1;
        for (RecomputeMark mark : backup.marks()) {
            long leastS = mark.cursors().stream()
                            .mapToLong(cursor -> Backfill.timeOfSerialS(cursor.newest()))
                            .reduce(tickS, Math::max)
                    + 1;
            tickS = leastS < point.throughS() ? point.timeline().tickFromS(leastS) : leastS;
            mends.add(new Mend(mark, tickS));
        }
    }

    /** Those before the archive's last tick, which is for backfills that are billed anew. The others take all that was billed. */
    List<Mend> withTicks() {
        return mends.stream().filter(mend -> mend.tickS < point.throughS()).toList();
    }

    /** Each has one cursor, for all logs. */
    List<RecomputeMark> marks() {
        return mends.stream()
                .map(mend -> new RecomputeMark(
                        mend.inherited(),
                        withTicks().contains(mend) ? mend.old.position() : backup.adjustedThrough(),
                        List.of(new BackfillCursor(Backfill.serial(Math.min(mend.tickS, point.throughS()), 0), 0, 0))))
                .toList();
    }

    List<Order> orders() {
        return backup.unfinished().orders().stream()
                .filter(order -> !isOverruled(order))
                .map(order -> mends.stream()
                        .filter(mend -> mend.old.recompute().equals(order.recompute()))
                        .findAny()
                        .map(mend -> order.of(mend.inherited()))
                        .orElse(order))
                .toList();
    }

    /** The orders of two recomputes stand until the later has replaced the rows, as the restore now does. */
    private boolean isOverruled(Order order) {
        Recompute own = order.recompute();
        return own != null
                && order.needsMending()
                && backup.marks().stream()
                        .map(RecomputeMark::recompute)
                        .dropWhile(each -> !each.equals(own))
                        .filter(later -> !later.equals(own) && later.version().equals(own.version()))
                        .anyMatch(later -> backup.unfinished().toMend().stream()
                                .anyMatch(other -> Objects.equals(other.recompute(), later)
                                        && other.target().equals(order.target())));
    }

    /** By the ids that the orders name. */
    Map<String, Build> builds() {
        Map<String, Build> builds = new TreeMap<>();
        mends.forEach(mend -> builds.putAll(
                buildsOf(mend.old.recompute().epoch(), mend.inherited().epoch())));
        return builds;
    }

    /** Those that ran at a recompute and have not been caught, by their ids for its new number. */
    Map<String, Build> buildsOf(long oldEpoch, long newEpoch) {
        Map<String, Build> builds = new TreeMap<>();
        kept.forEach((id, build) -> {
            String version = Build.versionOf(build.id());
            if (id.equals(Build.mendingId(version, oldEpoch))
                    && !point.jobs().lateUses().containsKey(build.id())) {
                builds.put(Build.mendingId(version, newEpoch), build);
            }
        });
        return builds;
    }
}
