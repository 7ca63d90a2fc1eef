package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The guard has cleared the candidate's part of a window, which still waits for the base's own, when the candidate is recomputed. */
class GuardUnderHoldTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 1, 1, 1, 1);
    private static final Window WINDOW = new Window(2, 1_800_000_000);
    private static final GuardTerms GUARD = new GuardTerms(2, "v2", "v1", 0, List.of());
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);
    private static final int ACME = Partitioner.bucket("acme");
    private static final Map<String, BucketSet> BOTH = Map.of(
            "v1", BucketSet.of(IntStream.range(0, Partitioner.BUCKETS).filter(bucket -> bucket != ACME)),
            "v2", BucketSet.of(IntStream.of(ACME)));

    private final LedgerState ledger =
            new LedgerState(SETTINGS, GroupId.LEDGER, false, new MemorySealedStore(), alarm -> {
                throw new AssertionError(alarm);
            });
    private Timeline timeline = Timeline.EMPTY.withEpoch(V1, Map.of(), SETTINGS).withTick(WINDOW.startS() - 1);

    @Test
    void aGuardOutlastsAWindowThatAHoldKeepsFromSealing() {
        timeline = timeline.withEpoch(BOTH, Map.of(), GUARD, null, SETTINGS);
        tick(1);
        timeline = timeline.withEpoch(V1, Map.of(), SETTINGS);
        tick(10);
        commit(Lane.owner("v2"), "v2-b1", billing(1));
        commit(GUARD.baseLane(), "v1-b0", billing(1));

        LedgerOrder hold = LedgerOrder.hold(
                "v2", timeline.timeS(), "v2-b2", null, WINDOW.startS() - 1, new LedgerOrder.Reach(0, 0, true, 0, null));
        give(hold);
        Lane replay = hold.replayLane(timeline.routing().newestNumber());
        commit(Lane.owner("v1"), "v1-b0", List.of());
        tick(10);
        assertThat(ledger.reads().isSealed(WINDOW)).isFalse();

        give(hold.replacement(timeline.timeS(), Map.of()));
        commit(replay, "v2-b2", billing(7));
        tick(2);
        commit(Lane.owner("v2"), "v2-b2", List.of());

        assertThat(ledger.reads().isSealed(WINDOW)).isTrue();
        assertThat(ledger.reads().window(WINDOW, null).view(timeline.routing().at(WINDOW.startS())).totals().stream())
                .singleElement()
                .satisfies(row ->
                        assertThat(row.sum()).as("what the guard cleared").isEqualByComparingTo("1"));
    }

    private static List<Commit.Block> billing(long amount) {
        Encoder row = new Encoder();
        new Amount()
                .set(amount, 0)
                .write(row.putString("acme").putString("calls").putVarint(1));
        return List.of(new Commit.Block(WINDOW.startS(), row.bytes()));
    }

    private void commit(Lane lane, String build, List<Commit.Block> rows) {
        long fromS = ledger.reads().summary().lanes().stream()
                .filter(each -> each.lane().equals(lane))
                .findAny()
                .orElseThrow()
                .cursorsS()[0];
        apply(new Commit(lane, 0, fromS, timeline.timeS(), build, 1, 0, true, rows).asChecked());
    }

    private void give(LedgerOrder order) {
        timeline = timeline.withEpoch(V1, Map.of(), null, order, SETTINGS);
        apply();
    }

    private void tick(int seconds) {
        for (int second = 0; second < seconds; second++) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            apply();
        }
    }

    private void apply(Commit... commits) {
        ledger.apply(new LedgerEntry(0, timeline.after(0, 0), List.of(commits), List.of(), List.of(), List.of(), null)
                .encode());
    }
}
