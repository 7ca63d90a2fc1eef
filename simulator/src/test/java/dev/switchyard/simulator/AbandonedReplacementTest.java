package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.ledger.ShardReporter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The groups of a sharded ledger hear at different times that an order to replace no longer stands. */
class AbandonedReplacementTest {
    private static final long NOW_S = 1_800_000_000;
    private static final Settings SETTINGS =
            Settings.of(List.of(2L), 1, 1, 1, 2).withLedgerShards(2);
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);
    private static final LedgerOrder HOLD =
            LedgerOrder.hold("v1", NOW_S, "v1-b1", null, null, new LedgerOrder.Reach(0, 0, true, 0, null));
    private static final LedgerOrder REPLACE = HOLD.replacement(NOW_S, Map.of());

    @Test
    void theRootHoldsItsWindowsUntilEveryShardIsPastIt() {
        LedgerState root = after(GroupId.LEDGER, HOLD, REPLACE, LedgerOrder.of(LedgerOrder.Kind.RELEASE, "v1", NOW_S));

        assertThat(root.reads().summary().sealing().holds()).containsKey("v1");
    }

    @Test
    void aShardReportsNoProgressToARootThatLacksTheNextHold() {
        LedgerState shard = after(GroupId.ledgerShard(0), HOLD, REPLACE, HOLD);

        assertThat(reportToRootAt(3, shard).lanes()).isEmpty();
        assertThat(reportToRootAt(4, shard).lanes()).hasSize(1);
    }

    @Test
    void norToOneThatLacksTheWaiver() {
        LedgerState shard =
                after(GroupId.ledgerShard(0), HOLD, REPLACE, LedgerOrder.of(LedgerOrder.Kind.RELEASE, "v1", NOW_S));

        assertThat(reportToRootAt(3, shard).lanes()).isEmpty();
        assertThat(reportToRootAt(4, shard).lanes()).hasSize(1);
    }

    private static LedgerState after(GroupId group, LedgerOrder... orders) {
        LedgerState ledger = new LedgerState(SETTINGS, group, false, new MemorySealedStore(), alarm -> {
            throw new AssertionError(alarm);
        });
        Timeline timeline = Timeline.EMPTY.withEpoch(V1, Map.of(), SETTINGS).withTick(NOW_S);
        for (LedgerOrder order : orders) {
            ledger.apply(entryOf(timeline));
            timeline = timeline.withEpoch(V1, Map.of(), null, order, SETTINGS);
        }
        ledger.apply(entryOf(timeline));
        return ledger;
    }

    private static Bytes entryOf(Timeline timeline) {
        return new LedgerEntry(0, timeline.after(0, 0), List.of(), List.of(), List.of(), List.of(), null).encode();
    }

    private static ShardReport reportToRootAt(long epoch, LedgerState shard) {
        var lane = new ShardReportReply.LaneStanding(Lane.owner("v1"), 0, 0);
        List<ShardReport> reports = new ArrayList<>();
        var reporter =
                new ShardReporter(shard, shard.lead((entry, onDoubt) -> {}, epoch), (report, answered, failed) -> {
                    reports.add(report);
                    answered.accept(new ShardReportReply(List.of(lane), List.of(), List.of(), List.of(), epoch, 0));
                });
        reporter.poll(0);
        reporter.poll(1000);
        return reports.get(1);
    }
}
