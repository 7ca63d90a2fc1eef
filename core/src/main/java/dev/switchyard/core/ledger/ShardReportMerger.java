package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.ShardReport.LaneReport;
import dev.switchyard.core.ledger.ShardReportReply.LaneStanding;
import dev.switchyard.core.ledger.reply.LedgerVitals;
import dev.switchyard.core.revision.LateStart;
import dev.switchyard.core.revision.LateStarts;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The root's side of its exchange with the shards. From their reports it builds every window but for its rows. */
final class ShardReportMerger {
    private final Progress progress;
    private final WindowBook book;
    private final Shadows shadows;
    private final SealedHistory archive;
    private final Guarding guarding;
    private final LateStarts lateStarts;
    /** By shard. */
    private final Map<Integer, LedgerVitals> vitals = new TreeMap<>();

    ShardReportMerger(
            Progress progress,
            WindowBook book,
            Shadows shadows,
            SealedHistory archive,
            Guarding guarding,
            LateStarts lateStarts) {
        this.lateStarts = lateStarts;
        this.progress = progress;
        this.book = book;
        this.shadows = shadows;
        this.archive = archive;
        this.guarding = guarding;
    }

    void take(ShardReport report) {
        // Before its tick, the epochs that decide its windows may be missing.
        if (report.timeS() <= progress.timeS()) {
            report.lanes().forEach(lane -> take(report.shard(), lane));
            report.comparisons().forEach(part -> shadows.addPart(report.shard(), part));
            vitals.put(report.shard(), report.vitals());
            if (report.guarded() != null) {
                guarding.take(report.shard(), report.guarded());
            }
        }
    }

    private void take(int shard, LaneReport report) {
        LaneCursors cursors = progress.lanes().get(report.lane());
        if (cursors == null) {
            return; // A replay that is over, or a guard that was waived.
        }
        List<LateStart> starts = Objects.requireNonNullElse(report.lateStarts(), List.of());
        if (starts.stream().anyMatch(start -> lateStarts.patchIn(start.epoch()).isEmpty())) {
            return; // That epoch is on its way.
        }
        long knownS = cursors.lowestS(shard);
        starts.stream().filter(start -> start.tickS() > knownS).forEach(lateStarts::order);
        report.marks().stream()
                .filter(mark -> mark.tickS() > knownS)
                .forEach(mark -> book.mark(report.lane().version(), mark));
        cursors.moveShard(shard, report.cursorsS());
    }

    ShardReportReply standing(int shard) {
        List<LaneStanding> lanes = progress.lanes().entrySet().stream()
                .map(lane -> new LaneStanding(
                        lane.getKey(),
                        lane.getValue().lowestS(shard),
                        lane.getValue().lowestS()))
                .toList();
        List<Window> firstKept = archive.kept().fromS().entrySet().stream()
                .map(kept -> new Window(kept.getKey(), kept.getValue()))
                .toList();
        return new ShardReportReply(
                lanes,
                shadows.awaitedFrom(shard),
                firstKept,
                archive.kept().spared(),
                progress.routing().newestNumber(),
                guarding.newestFinding(shard));
    }

    LedgerVitals withShards(LedgerVitals own) {
        return vitals.values().stream().reduce(own, LedgerVitals::plus);
    }

    void write(Encoder out) {
        out.putList(vitals.entrySet(), shard -> out.putVarint(shard.getKey()).putJson(shard.getValue()));
    }

    void read(Decoder in) {
        for (int left = in.getInt(); left > 0; left--) {
            vitals.put(in.getInt(), in.getJson(LedgerVitals.class));
        }
    }
}
