package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealingWaitTest {
    private final Rig rig = new Rig().deployed("v2");

    /** A waiver seals rows that nothing has checked, which is too high a price for a wait that ends by itself. */
    @Test
    void aBaseThatIsOnlyBehindIsNoReasonToWaive() {
        rig.done(new Command.RampStart(
                "v2", List.of(50.0, 100.0), 3600L, Command.By.BUCKETS, false, 0, List.of(), List.of(), List.of()));
        rig.runUntil(() -> rig.ramp().percent() == 50);
        rig.run(20);
        rig.frozenAtS.put(rig.state.timeline().routing().newest().guard().baseLane(), rig.state.timeS());
        rig.runUntil(() -> !rig.status().sealingWaits().isEmpty());

        assertThat(rig.status().sealingWaits().get(0).reason())
                .contains("v1", "behind")
                .doesNotContain("waive", "patch");

        rig.frozenAtS.clear();
        rig.run(2);
        assertThat(rig.status().sealingWaits()).isEmpty();
    }
}
