package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Decision;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Control logs what its rules decided, and not what they were asked. */
class DecisionsTest {
    private static final Command STEP = Command.RampSet.of("v2", 50, Command.By.BUCKETS);

    private final Rig rig = new Rig().deployed("v2");

    @Test
    void aReplayFollowsTheLogWhereTodaysRulesWouldRefuse() {
        Bytes entry = decisionOn(new Command.CreateToken("ops", Tokens.hash("t"), Grant.Role.READ, null));
        // As a release would have logged it whose rules let two tokens have one name.
        replay(edited(entry, "\"name\":\"ops\"", "\"name\":\"operator\""));
        assertThat(rig.state.config().tokens().values())
                .extracting(Grant::name)
                .containsExactly("operator", "operator");
    }

    @Test
    void anUnknownFieldInADecisionIsAnError() {
        Bytes entry = edited(decisionOn(STEP), "\"owners\":", "\"later\":1,\"owners\":");
        assertThatThrownBy(() -> replay(entry))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("later");
    }

    @Test
    void aCommandTakesEffectThoughEveryCommitTakesSeveralTicks() {
        rig.committing = false;
        rig.run(15);
        List<Outcome> replies = rig.send(STEP);
        long lastTickS = rig.realS();
        rig.run(15);
        List.copyOf(rig.uncommitted).forEach(this::replay);

        assertThat(replies).singleElement().matches(Outcome::succeeded);
        assertThat(rig.state.timeline().routing().newest().effectiveFromS())
                .isEqualTo(rig.charter.settings().nextBoundaryS(lastTickS));
    }

    @Test
    void aDecisionThatATickHasPassedIsVoidAndIsMadeAgain() {
        rig.committing = false;
        List<Outcome> replies = rig.send(STEP);
        Bytes late = rig.uncommitted.removeLast();
        rig.run(15);
        rig.uncommitted.add(late);
        rig.committing = true;
        rig.commit();

        assertThat(replies).singleElement().matches(Outcome::succeeded);
        assertThat(rig.state.timeline().routing().epochs()).hasSize(2);
        assertThat(rig.state.timeline().routing().newest().effectiveFromS()).isGreaterThan(rig.state.timeS());
    }

    @Test
    void aDecisionIsVoidWithoutATickThatItCountedOn() {
        rig.committing = false;
        rig.run(3);
        rig.send(STEP);
        long before = rig.state.decisions();
        List<Bytes> entries = new ArrayList<>(rig.uncommitted);
        entries.remove(1);
        entries.forEach(this::replay);
        assertThat(rig.state.decisions()).isEqualTo(before);
    }

    @Test
    void ofTwoDecisionsInOneStateOnlyTheFirstCounts() {
        Bytes first = decisionOn(STEP);
        Decision second =
                rig.state.decide(((Decision) read(first)).basis(), List.of(new Change.LateUse("v1", "v1-b0", "late")));
        rig.state.replay(read(first));
        rig.state.replay(second);
        assertThat(rig.buckets("v2").size()).isEqualTo(2048);
        assertThat(rig.state.config().lateUses()).isEmpty();
    }

    @Test
    void aRuleThatChangesWhatNoDecisionCarriesFailsAndTheLeaderGoesOn() {
        long beforeS = rig.state.timeS();
        rig.state.replay(rig.state.decide(
                new Decision.Basis(rig.state.decisions(), beforeS, List.of()),
                List.of(new Change.ForgetJars()),
                (draft, change) -> draft.timeline = draft.timeline.withTick(beforeS + 100)));
        assertThat(rig.state.timeS()).isEqualTo(beforeS);
        assertThat(rig.state.trail(Long.MAX_VALUE, 1).get(0).action()).isEqualTo(ControlState.VOID);
        rig.done(STEP);
    }

    @Test
    void aNewLeaderDecidesNothingBeforeItHasAppliedTheLog() {
        rig.committing = false;
        rig.failOver();
        rig.send(STEP);
        rig.run(2);
        assertThat(rig.uncommitted).map(DecisionsTest::read).isNotEmpty().noneMatch(Decision.class::isInstance);
    }

    @Test
    void aDecisionHoldsOnlyTheTokensAndVersionsThatChange() {
        for (int i = 0; i < 200; i++) {
            rig.done(new Command.CreateToken("t" + i, Tokens.hash("t" + i), Grant.Role.READ, null));
        }
        rig.done(new Command.Deploy("v3", null, Map.of("long", "x".repeat(50_000))));
        assertThat(text(decisionOn(STEP))).doesNotContain(Tokens.hash("t7"), "xxx");
    }

    /** It goes past the check of commands, which knows this one text that cannot be read back. */
    @Test
    void aChangeThatCouldNotBeReadBackIsRefusedAndThoseBesideItTakeEffect() {
        Command unreadable = new Command.Deploy("v3", null, Map.of("a".repeat(60_000), "1"));
        List<Change> changes = Stream.of(
                        new Request("bad", "ana", unreadable),
                        new Request(
                                "good", "ana", new Command.CreateToken("ops", Tokens.hash("t"), Grant.Role.READ, null)))
                .<Change>map(request -> new Change.Order(
                        request, rig.state.config().revision(), null, null, null, false, List.of(), List.of()))
                .toList();
        Decision.Basis basis = new Decision.Basis(rig.state.decisions(), rig.state.timeS(), List.of());

        replay(rig.state.decide(basis, changes).encode());

        assertThat(rig.state.answer("bad").message()).contains("could not be read back");
        assertThat(rig.state.config().version("v3")).isNull();
        assertThat(rig.state.config().tokens().values()).extracting(Grant::name).contains("ops");
    }

    private Bytes decisionOn(Command command) {
        rig.committing = false;
        rig.send(command);
        return rig.uncommitted.removeLast();
    }

    private void replay(Bytes entry) {
        rig.state.replay(read(entry));
        rig.leader.applied(read(entry), rig.nowMs);
    }

    private static ControlEntry read(Bytes entry) {
        return ControlEntry.read(new Decoder(entry));
    }

    private static String text(Bytes entry) {
        return new Decoder(entry).expectFormat(ControlEntry.FORMAT, "an entry").getString();
    }

    private static Bytes edited(Bytes entry, String from, String to) {
        assertThat(text(entry)).contains(from);
        return new Encoder()
                .putByte(ControlEntry.FORMAT)
                .putString(text(entry).replace(from, to))
                .bytes();
    }
}
