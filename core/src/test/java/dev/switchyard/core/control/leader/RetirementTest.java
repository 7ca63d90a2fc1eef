package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.timeline.BucketSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A guarded ramp to v2 is over, and then v3 has taken all buckets. Every window of v1 and v2 has sealed. */
class RetirementTest {
    private final Rig rig = new Rig().deployed("v2", "v3");
    private final long guardedS;

    RetirementTest() {
        rig.done(Command.RampStart.of("v2", List.of(100.0), 0, false));
        rig.runUntil(() -> rig.ramp().percent() == 100);
        rig.done(new Command.Pause());
        rig.run(70);
        guardedS = rig.state.timeS();
        rig.done(Command.RampSet.of("v3", 100, Command.By.BUCKETS));
        rig.run(120);
    }

    private void backfillWaitsAt(long timeS) {
        rig.waitingBackfills = Optional.of(List.of(new WaitingBackfills(1, BucketSet.ALL, timeS, timeS + 1)));
        rig.run(1);
    }

    @Test
    void aVersionStaysForAConfirmedBackfillThatItMustBillOrCheck() {
        backfillWaitsAt(Rig.START_S - 1000);
        assertThat(rig.refused(new Command.Retire("v1"))).contains("has backfills to compute");
        backfillWaitsAt(guardedS);
        assertThat(rig.refused(new Command.Retire("v1"))).contains("has backfills to compute");
        assertThat(rig.refused(new Command.Retire("v2"))).contains("has backfills to compute");

        backfillWaitsAt(rig.state.timeS());
        rig.done(new Command.Retire("v1"));
    }

    @Test
    void aSilentLogKeepsEveryVersionThatHasHadAWindow() {
        rig.deployed("v4").waitingBackfills = Optional.empty();
        rig.run(1);

        assertThat(rig.refused(new Command.Retire("v2"))).contains("a log does not answer");
        rig.done(new Command.Retire("v4"));
    }
}
