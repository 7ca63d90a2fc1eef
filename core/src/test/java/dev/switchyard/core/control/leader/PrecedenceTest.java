package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.timeline.BucketSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that were held up on their way to control. */
class PrecedenceTest {
    private static final Command STEP = Command.RampSet.of("v2", 100, Command.By.BUCKETS);

    private final Rig rig = new Rig().deployed("v2");

    private Request sentNow(String actor) {
        return new Request("held up", actor, STEP, rig.status().revision());
    }

    @ParameterizedTest
    @ValueSource(strings = {"under way", "rolled back", "not begun"})
    void aStepDoesNotLandAfterALaterRollback(String ramp) {
        if (!ramp.equals("not begun")) {
            rig.done(Command.RampSet.of("v2", 5, Command.By.BUCKETS));
        }
        if (ramp.equals("rolled back")) {
            rig.done(new Command.Rollback());
        }
        Request step = sentNow("ana");
        rig.execute(new Command.Rollback());
        rig.failOver();

        assertThat(rig.send(step)).extracting(Outcome::kind).containsExactly(Outcome.Kind.REFUSED);
        assertThat(rig.buckets("v1")).isEqualTo(BucketSet.ALL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "rollback of v2", "pause"})
    void aStepDoesNotLandAfterAStopThatWasRefusedBecauseOfAnEarlierRamp(String stop) {
        rig.deployed("earlier").done(Command.RampSet.of("earlier", 100, Command.By.BUCKETS));
        rig.runUntil(() -> rig.execute(new Command.Retire("v1")).succeeded());
        Request step = sentNow("ana");

        Command command = stop.equals("pause")
                ? new Command.Pause()
                : new Command.Rollback(false, stop.equals("rollback") ? null : "v2");
        assertThat(rig.execute(command).kind()).isEqualTo(Outcome.Kind.REFUSED);

        assertThat(rig.send(step)).extracting(Outcome::kind).containsExactly(Outcome.Kind.REFUSED);
        assertThat(rig.buckets("earlier")).isEqualTo(BucketSet.ALL);
    }

    @Test
    void aResendIsToldWhatTheFirstAttemptDid() {
        Request first = sentNow("ana");
        List<Outcome> done = rig.send(first);
        assertThat(done).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
        rig.done(new Command.Rollback());
        long revision = rig.status().revision();

        List<Outcome> replies = rig.send(new Request("resent", "ana", STEP, first.seenRevision()));

        assertThat(replies).isEqualTo(done);
        assertThat(rig.status().revision()).isEqualTo(revision);
    }

    @Test
    void neitherAPlansStepsNorOtherSubjectsOvertakeACommand() {
        rig.done(Command.RampStart.of("v2", List.of(5.0, 50.0), 600, true));
        Request step = sentNow("ana");
        rig.runUntil(() -> rig.ramp().percent() == 5);
        rig.done(new Command.CreateToken("bo", Tokens.hash("second"), Grant.Role.READ, null));

        assertThat(rig.send(step)).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
    }

    @ParameterizedTest
    @CsvSource({
        "pause, patch v2, DONE",
        "pause, resume, REFUSED",
        "rollback, patch v2, DONE",
        "rollback, pause, DONE",
        "rollback, rollback, DONE",
        "rollback, step, REFUSED",
        "recompute, patch v3, DONE",
        "recompute, patch v2, REFUSED",
        "patch v2, recompute, REFUSED"
    })
    void aCommandThatStopsARampGivesWayOnlyToOneThatItWouldUndo(String first, String later, Outcome.Kind expected) {
        Map<String, Command> commands = Map.of(
                "pause", new Command.Pause(),
                "resume", new Command.Resume(),
                "step", STEP,
                "rollback", new Command.Rollback(),
                "recompute", new Command.Rollback(true),
                "patch v2", new Command.Patch("v2", null, Map.of("scale", "2"), null),
                "patch v3", new Command.Patch("v3", null, Map.of("scale", "2"), null));
        rig.deployed("v3").done(Command.RampStart.of("v2", List.of(5.0, 50.0), 600, true));
        Request heldUp =
                new Request("held up", "ana", commands.get(first), rig.status().revision());
        rig.done(commands.get(later));

        List<Outcome> replies = rig.send(heldUp);
        rig.runUntil(() -> !replies.isEmpty());

        assertThat(replies).extracting(Outcome::kind).containsExactly(expected);
    }

    @Test
    void aCommandDoesNotLandAfterItsTokenIsRevokedWhateverItClaimsToHaveSeen() {
        rig.done(new Command.CreateToken("bo", Tokens.hash("second"), Grant.Role.OPERATE, null));
        rig.done(new Command.RevokeToken("bo"));

        assertThat(rig.send(sentNow("bo")).get(0).message()).contains("revoked");
        assertThat(rig.buckets("v1")).isEqualTo(BucketSet.ALL);
    }
}
