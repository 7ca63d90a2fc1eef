package dev.switchyard.simulator;

import static dev.switchyard.simulator.RecomputedLedger.HOLD;
import static dev.switchyard.simulator.RecomputedLedger.ORDER_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A build has added too late, and control has ordered the next build's rows into place. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class WaivedLateAdditionTest {
    private final RecomputedLedger rig;

    WaivedLateAdditionTest(int shards) {
        rig = new RecomputedLedger(shards, ClusterVersion.FIRST);
        rig.give(LedgerOrder.doubt("v1", ORDER_S, "v1-b0", 0));
        rig.beginReplacing(HOLD);
    }

    @Test
    void aRecomputeThatFinishesPutsTheWindowRight() {
        rig.finishReplay();
        rig.sealWindow();

        assertThat(rig.isRefused()).isFalse();
    }

    @Test
    void oneThatIsWaivedLeavesItIncomplete() {
        rig.waive();
        rig.sealWindow();

        assertThat(rig.isRefused()).isTrue();
    }

    @Test
    void soDoesOneThatGivesWayToAnotherWhichIsWaived() {
        rig.give(LedgerOrder.hold("v1", rig.timeS(), "v1-b2", null, ORDER_S - 2, HOLD.reach()));
        rig.waive();
        rig.sealWindow();

        assertThat(rig.isRefused()).isTrue();
    }

    @Test
    void soDoesOneDuringWhichYetAnotherBuildAddsTooLate() {
        rig.give(LedgerOrder.doubt("v1", rig.timeS(), "v1-b2", 0));
        rig.finishReplay();
        rig.sealWindow();

        assertThat(rig.isRefused()).isTrue();
    }
}
