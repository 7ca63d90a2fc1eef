package dev.switchyard.simulator;

import static dev.switchyard.simulator.RecomputedLedger.HOLD;
import static dev.switchyard.simulator.RecomputedLedger.ORDER_S;
import static dev.switchyard.simulator.RecomputedLedger.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window's backfills follow its rows, and one that may have been left with the wrong rows is incomplete. */
class UnfinishedRecomputeTest {
    private static RecomputedLedger withABackfill(int shards) {
        RecomputedLedger rig = new RecomputedLedger(shards, ClusterVersion.SECOND);
        List<AdjustmentBlock> blocks = AdjustmentBlock.backfilled(
                WINDOW, "v1", TestBook.row("acme", Aggregate.SUM, 1).encode());
        List<AdjustmentSlice> slices =
                AdjustmentSlice.cut(new AdjustmentSlice.Basis(0, 1, 1), 1, blocks, Bytes.EMPTY, 1000);
        rig.ledger.apply(
                new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), null, slices, List.of()).encode());
        return rig;
    }

    private static LedgerOrder secondHold(RecomputedLedger rig) {
        return LedgerOrder.hold("v1", rig.timeS(), "v1-b2", null, ORDER_S - 2, HOLD.reach());
    }

    private static Stream<String> menders(RecomputedLedger rig) {
        return rig.ledger.reads().summary().toMend().stream()
                .map(order -> order.recompute().build());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaiverSparesTheBackfillsUnlessTheRowsAreReplacedAlready(boolean replaced) {
        RecomputedLedger rig = withABackfill(1);
        rig.beginReplacing(HOLD);
        if (replaced) {
            rig.replaceRows();
        }

        rig.waive();

        assertThat(menders(rig)).hasSize(replaced ? 1 : 0);
        assertThat(rig.isRefused()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, v1-b2", "false, v1-b1"})
    void ofTwoRecomputesTheBackfillsFollowTheLastThatReplacedTheRows(boolean both, String build) {
        RecomputedLedger rig = withABackfill(1);
        rig.beginReplacing(HOLD);
        rig.replaceRows();
        rig.beginReplacing(secondHold(rig));

        if (both) {
            rig.replaceRows();
        } else {
            rig.waive();
        }
        rig.sealWindow();

        assertThat(menders(rig)).containsExactly(build);
    }

    @Test
    void aWaiverThatAnyShardMayHaveHeardTooLateLeavesTheWindowIncompleteUntilItIsRecomputed() {
        RecomputedLedger rig = withABackfill(2);
        rig.beginReplacing(HOLD);

        rig.waive();
        assertThat(rig.isRefused()).isTrue();

        rig.beginReplacing(secondHold(rig));
        rig.sealWindow();
        assertThat(rig.isRefused()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepairLeavesIncompleteTheUnguardedWindowsThatItHasNoLogFor(boolean hasLog) {
        RecomputedLedger rig = withABackfill(2);
        long keptAfterS = WINDOW.startS() - (hasLog ? 1 : 0);
        rig.beginReplacing(LedgerOrder.hold(
                "v1", ORDER_S, "v1-b1", "v0", keptAfterS, new LedgerOrder.Reach(0, 0, false, 0, null)));

        rig.sealWindow();

        assertThat(rig.isRefused()).isEqualTo(!hasLog);
    }
}
