package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.ShardReport.LaneReport;
import dev.switchyard.core.ledger.ShardReport.Mark;
import dev.switchyard.core.ledger.ShardReportReply.LaneStanding;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerVitals;
import dev.switchyard.core.revision.LateStart;
import dev.switchyard.core.revision.LateStarts;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A shard's side of its exchange with the root. */
record ShardDesk(
        int shard, Progress progress, WindowBook book, Shadows shadows, Guarding guarding, LateStarts lateStarts) {
    // These keep a report within a log entry after the root has been away for long. The rest follows in the next one.
    private static final int MAX_MARKS_OF_A_LANE = 1_000;
    private static final int MAX_COMPARISONS = 2;

    /** Whether some window may be waiting for this shard's report. */
    boolean isAheadOf(ShardReportReply root) {
        return lanesFor(root).anyMatch(known -> progress.cursors(known.lane()).lowestS(shard) > known.shardS());
    }

    ShardReport report(ShardReportReply root, LedgerVitals vitals) {
        List<Comparison> awaited = shadows.comparisons().stream()
                .filter(each -> root.awaited().contains(new ShardReportReply.Awaited(each.window(), each.version())))
                .limit(MAX_COMPARISONS)
                .toList();
        List<LaneReport> lanes = lanesFor(root).map(this::report).toList();
        return new ShardReport(shard, progress.timeS(), lanes, awaited, vitals, guarding.report(root.newestFinding()));
    }

    /** None while the root lacks a hold or a release. That may have ended a replacement here, which the root would take for done. */
    private Stream<LaneStanding> lanesFor(ShardReportReply root) {
        List<Epoch> epochs = progress.routing().epochs();
        boolean lacksEnd = epochs.subList((int) Math.min(root.epoch(), epochs.size()), epochs.size()).stream()
                .map(Epoch::order)
                .anyMatch(order -> order != null
                        && (order.kind() == LedgerOrder.Kind.HOLD || order.kind() == LedgerOrder.Kind.RELEASE));
        return lacksEnd ? Stream.empty() : root.lanes().stream().filter(this::isNeeded);
    }

    /** The root itself carries the cursors of a lane that has nothing left to commit. */
    private boolean isNeeded(LaneStanding known) {
        LaneCursors cursors = progress.lanes().get(known.lane());
        return cursors != null && known.shardS() < cursors.busyUntilS();
    }

    private LaneReport report(LaneStanding known) {
        LaneCursors cursors = progress.cursors(known.lane());
        long[] cursorsS = cursors.ofShard(shard);
        if (known.lane().shadow()) {
            return new LaneReport(known.lane(), cursorsS, List.of());
        }
        List<Mark> marks = book.marks(known.lane().version(), known.shardS(), cursors.lowestS(shard))
                .sorted(Comparator.comparingLong(Mark::tickS))
                .toList();
        // A cursor must be a tick, as only an amendment's time is sure to be.
        long throughS = marks.stream()
                .skip(MAX_MARKS_OF_A_LANE)
                .filter(mark -> book.isAmendment(mark))
                .mapToLong(Mark::tickS)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        List<LateStart> starts =
                lateStarts.keptAfter(known.shardS(), known.lane().version());
        return new LaneReport(
                known.lane(),
                Arrays.stream(cursorsS).map(tickS -> Math.min(tickS, throughS)).toArray(),
                marks.stream().filter(mark -> mark.tickS() <= throughS).toList(),
                starts.isEmpty() ? null : starts);
    }

    /** Other shards' partitions count as standing where the root has them all, so windows here never pass the root's. */
    void followRoot(Cursors.Cursor everywhere) {
        LaneCursors cursors = progress.lanes().get(everywhere.lane());
        if (cursors != null) {
            cursors.moveAllBut(shard, everywhere.tickS());
        }
    }
}
