package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Command.By;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.timeline.Lane;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamedTimeTest {
    private final Rig rig = new Rig().deployed("v2", "v3");
    private final Instant at = Instant.ofEpochSecond((rig.state.timeS() / 60 + 4) * 60);

    private static Command step(boolean planned, Instant at) {
        return planned
                ? new Command.RampStart(
                        "v2", List.of(50.0, 100.0), 60L, By.BUCKETS, false, 0, List.of(), List.of(), List.of(), at)
                : new Command.RampSet("v2", 50, By.BUCKETS, List.of(), List.of(), at);
    }

    private int bucketsAt(Instant time) {
        return rig.state
                .timeline()
                .routing()
                .at(time.getEpochSecond())
                .buckets(Lane.owner("v2"))
                .size();
    }

    private void runPast(Instant time) {
        rig.run(time.getEpochSecond() - rig.state.timeS() + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstStepTakesEffectThenThroughElectionsAndRepeats(boolean planned) {
        rig.done(step(planned, at));
        assertThat(rig.ramp().steps().get(0)).isEqualTo(new Status.Step(50, false, at));
        assertThat(rig.refused(Command.RampSet.of("v3", 5, By.BUCKETS))).contains("v2 is being ramped");

        while (rig.state.timeS() < at.getEpochSecond() + 20) {
            rig.failOver();
            rig.run(7);
            rig.done(step(planned, at));
        }

        assertThat(bucketsAt(at.minusSeconds(1))).isZero();
        assertThat(bucketsAt(at)).isEqualTo(2048);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongTimeIsRefusedByNameAndNothingMoves(boolean planned) {
        Outcome between = rig.execute(step(planned, at.plusMillis(1)));
        assertThat(between.kind()).isEqualTo(Outcome.Kind.INVALID);
        assertThat(between.message()).contains("the nearest are " + at + " and " + at.plusSeconds(10));
        assertThat(rig.execute(step(planned, Instant.MAX)).message()).contains("too far");
        assertThat(rig.refused(step(planned, at.minusSeconds(600))))
                .contains(planned ? "the earliest first step" : "has passed");
        assertThat(rig.status().ramp()).isNull();
    }

    @Test
    void aPlanCanKeepTheEarliestTimeThatItsRefusalNames() {
        String refusal = rig.refused(step(true, Instant.ofEpochSecond(rig.state.timeS() / 10 * 10 + 20)));
        Instant earliest = Instant.parse(refusal.substring(refusal.lastIndexOf(' ') + 1));

        rig.done(step(true, earliest));
        runPast(earliest);

        assertThat(bucketsAt(earliest)).isEqualTo(2048);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackOrAStepToWhereItStandsCallsItOff(boolean byRollback) {
        rig.done(step(false, at));
        rig.done(byRollback ? new Command.Rollback() : Command.RampSet.of("v2", 0, By.BUCKETS));
        runPast(at.plusSeconds(20));

        assertThat(bucketsAt(at.plusSeconds(20))).isZero();
        assertThat(rig.ramp().steps()).isEmpty();
    }

    @Test
    void aPauseHoldsAPlansFirstStepUntilFiveSecondsBeforeIt() {
        rig.done(step(true, at));
        runPast(at.minusSeconds(8));

        rig.done(new Command.Pause());
        runPast(at);

        assertThat(bucketsAt(at)).isZero();
    }

    @Test
    void aStepWaitsWhileItsCandidateCannotRun() {
        rig.done(step(false, at));
        rig.lateUses.put("n0", Map.of(rig.state.config().builds().get("v2").id(), "it kept state"));
        runPast(at);
        assertThat(bucketsAt(at)).isZero();

        assertThat(rig.ramp().waiting()).contains("patch v2 first");
        rig.done(new Command.Patch("v2", null, Map.of("scale", "2"), null));
        rig.run(2);

        assertThat(rig.ramp().percent()).isEqualTo(50);
    }

    @Test
    void aStepForLaterDoesNotEndAGuardNow() {
        rig.done(step(true, at));

        assertThat(rig.refused(step(false, at))).contains("a plan is under way");
        assertThat(rig.ramp().phase()).isEqualTo(Phase.SHADOW);
    }

    @Test
    void aPlanThatWasHeldUpStepsLaterAndSaysSo() {
        rig.done(step(true, at));
        rig.done(new Command.Pause());
        runPast(at);
        rig.done(new Command.Resume());
        rig.runUntil(() -> rig.ramp().percent() == 50);

        assertThat(bucketsAt(at)).isZero();
        assertThat(rig.state.trail(Long.MAX_VALUE, 1))
                .map(TrailEntry::detail)
                .last()
                .asString()
                .endsWith("it was due at " + at);
    }
}
