package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.reply.LedgerVitals;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A ledger, or the root of a sharded one, whose one open window a test has recomputed. */
final class RecomputedLedger {
    static final Window WINDOW = new Window(2, 1_800_000_000);
    static final long ORDER_S = WINDOW.startS() + 1;
    static final LedgerOrder HOLD =
            LedgerOrder.hold("v1", ORDER_S, "v1-b1", null, ORDER_S - 2, new LedgerOrder.Reach(0, 0, true, 0, null));
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);

    final LedgerState ledger;
    private final Settings settings;
    private Lane replay;
    private long orderS;
    private Timeline timeline;

    RecomputedLedger(int shards, int clusterVersion) {
        settings = Settings.of(List.of(2L), 1, 1, 1, shards).withLedgerShards(shards);
        ledger = new LedgerState(settings, GroupId.LEDGER, false, new MemorySealedStore(), alarm -> {
            throw new AssertionError(alarm);
        });
        timeline = Timeline.founding("v1", false, clusterVersion).withTick(ORDER_S - 2);
        tickThrough(ORDER_S);
    }

    long timeS() {
        return timeline.timeS();
    }

    /** Holds the window, and orders its rows replaced, before the replay has made them. */
    void beginReplacing(LedgerOrder hold) {
        give(hold);
        replay = hold.replayLane(timeline.routing().newestNumber());
        orderS = timeS();
        give(hold.replacement(orderS, Map.of("v1", ORDER_S - 2)));
        tickThrough(orderS + 3);
    }

    void waive() {
        give(LedgerOrder.of(LedgerOrder.Kind.RELEASE, "v1", timeS()));
    }

    void finishReplay() {
        advance(replay, orderS);
    }

    /** The ledger then has the new rows in place, and waits for the owner's next commit. */
    void replaceRows() {
        finishReplay();
        advance(Lane.owner("v1"), orderS);
    }

    void sealWindow() {
        advance(Lane.owner("v1"), timeline.timeS());
        assertThat(ledger.reads().isSealed(WINDOW)).isTrue();
    }

    /** By a commit, or by every shard's report. */
    private void advance(Lane lane, long toS) {
        if (settings.ledgerShards() == 1) {
            long fromS = ledger.reads().cursors(0).busy().stream()
                    .filter(cursor -> cursor.lane().equals(lane))
                    .findAny()
                    .orElseThrow()
                    .tickS();
            apply(List.of(new Commit(lane, 0, fromS, toS, "v1-b3", 1, 0, true, List.of()).asChecked()), List.of());
            return;
        }
        List<ShardReport.LaneReport> lanes = List.of(new ShardReport.LaneReport(lane, new long[] {toS}, List.of()));
        LedgerVitals vitals = new LedgerVitals(0, 0, ledger.reads().summary().memory());
        apply(
                List.of(),
                IntStream.range(0, settings.ledgerShards())
                        .mapToObj(shard -> new ShardReport(shard, toS, lanes, List.of(), vitals, null))
                        .toList());
    }

    boolean isRefused() {
        InvoiceStanding.Query query = new InvoiceStanding.Query("acme", List.of(WindowRun.of(WINDOW)));
        return !ledger.reads().invoiceStanding(query).flaws().isEmpty();
    }

    void give(LedgerOrder order) {
        timeline = timeline.withEpoch(V1, Map.of(), null, order, settings);
        apply(List.of(), List.of());
    }

    void tickThrough(long tickS) {
        while (timeline.timeS() < tickS) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            apply(List.of(), List.of());
        }
    }

    private void apply(List<Commit> commits, List<ShardReport> reports) {
        ledger.apply(new LedgerEntry(0, timeline.after(0, 0), commits, reports, List.of(), List.of(), null).encode());
    }
}
