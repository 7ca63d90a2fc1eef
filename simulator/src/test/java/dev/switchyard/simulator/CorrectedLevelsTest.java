package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CorrectedLevelsTest {
    @Test
    void aBackfillChangesALaterLevelThatWasReadBefore() {
        LevelsRig rig = new LevelsRig(2);
        Window first = rig.nextLarge();
        rig.send(first.startS(), 3);
        rig.awaitTime(first.startS() + 100);
        ApiCall later = LevelsRig.usage(rig.sealed(rig.nextLarge()));
        assertEveryNodeBills(rig, later, 60);

        rig.send(first.startS() + 1, 1);

        assertEveryNodeBills(rig, later, 20);
    }

    /** Each call goes to any node, and each node keeps its own checkpoints. */
    private static void assertEveryNodeBills(LevelsRig rig, ApiCall usage, long expected) {
        assertThat(Stream.generate(() -> rig.billed(usage, LevelsRig.LEVEL)).limit(20))
                .containsOnly(expected);
    }

    @Test
    void aRecomputeGivesItsWindowsTheLevelsOfItsBuild() {
        LevelsRig rig = new LevelsRig(60, 2, Map.of(), Map.of());
        Window window = rig.nextLarge();
        rig.send(window.startS(), 3);
        Window quiet = rig.nextLarge();
        rig.nextLarge();

        rig.done(new Command.Patch("v1", null, LevelsRig.WITH_LEVELS, null, true));

        assertThat(rig.billed(LevelsRig.usage(rig.sealed(window)), LevelsRig.LEVEL))
                .isEqualTo(60);
        assertThat(rig.billed(LevelsRig.usage(rig.sealed(quiet)), LevelsRig.LEVEL))
                .isEqualTo(60);
    }
}
