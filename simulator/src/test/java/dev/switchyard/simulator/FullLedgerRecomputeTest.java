package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The patch of a stuck base can wait for another version's recompute, which must therefore end while the ledger is full. */
class FullLedgerRecomputeTest {
    private static final long START_S = 1_800_000_000;
    private static final long NOW_S = START_S + 600;
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 1, 1, 1);
    private static final Map<String, BucketSet> V2 = Map.of("v2", BucketSet.ALL);
    private static final Lane STUCK = Lane.owner("v1");
    private static final Lane AHEAD = Lane.owner("v2");

    private final LedgerState ledger =
            new LedgerState(SETTINGS, GroupId.LEDGER, false, new MemorySealedStore(), alarm -> {
                throw new AssertionError(alarm);
            });
    private Timeline timeline = Timeline.EMPTY
            .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
            .withTick(START_S)
            .withEpoch(V2, Map.of(), SETTINGS)
            .withTick(NOW_S);

    @Test
    void anOwnerIsNotHeldBackOnceItsRecomputeWaitsForNothingElse() {
        ledger.limitMemory(0);
        commit(AHEAD);
        assertThat(fed()).containsExactly(STUCK);

        LedgerOrder hold =
                LedgerOrder.hold("v2", NOW_S, "v2-b1", null, START_S, new LedgerOrder.Reach(0, 0, true, 0, null));
        timeline = timeline.withEpoch(V2, Map.of(), null, hold, SETTINGS);
        Lane replay = hold.replayLane(timeline.routing().newestNumber());
        apply(List.of());
        assertThat(fed()).containsExactly(STUCK, replay);

        commit(replay);
        assertThat(fed()).containsExactly(STUCK, AHEAD, replay);
    }

    private List<Lane> fed() {
        return ledger.reads().cursors(0).toFeed().stream()
                .map(Cursors.Cursor::lane)
                .toList();
    }

    private void commit(Lane lane) {
        Commit.Block rows = new Commit.Block(
                START_S + 300, TestBook.row("acme", Aggregate.SUM, 7).encode());
        apply(List.of(new Commit(lane, 0, START_S, NOW_S, "v2-b1", 0, 0, true, List.of(rows))));
    }

    private void apply(List<Commit> commits) {
        ledger.apply(new LedgerEntry(0, timeline.after(0, 0), commits, List.of(), List.of(), List.of(), null).encode());
    }
}
