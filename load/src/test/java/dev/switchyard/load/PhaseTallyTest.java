package dev.switchyard.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import org.junit.jupiter.api.Test;

class PhaseTallyTest {
    @Test
    void theSlowestRequestsHaveTheirOwnPhasesAndNameTheirNode() {
        AckTiming usual =
                new AckTiming().add(Phase.CUT, 10_000).add(Phase.SLOWEST, 1_000).waitedFor(1, "well");
        AckTiming slow = new AckTiming()
                .add(Phase.CUT, 5_000)
                .add(Phase.COMMIT, 400_000)
                .add(Phase.SLOWEST, 396_000)
                .waitedFor(2, "sick");
        PhaseTally tally = new PhaseTally();
        for (int request = 0; request < 1000; request++) {
            boolean isSlow = request % 100 == 0;
            tally.add(isSlow ? slow : usual, 1_000, isSlow ? 410_000 : 13_000, isSlow);
        }

        Phases phases = tally.phases();

        assertThat(phases.typicalMs())
                .contains(entry("generator", 1.0), entry("outside", 2.0), entry("cut", 10.0), entry("commit", 0.0));
        assertThat(phases.slowestMs()).contains(entry("outside", 4.0), entry("cut", 5.0), entry("commit", 400.0));
        assertThat(phases.last())
                .containsExactly(new Phases.Last("sick", 80, "commit"), new Phases.Last("well", 20, "cut"));
        assertThat(phases.hedged()).isEqualTo(10);
    }
}
