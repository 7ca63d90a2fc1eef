package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Control's logs as earlier releases left them, some with an entry that ended every replica. */
class OlderEntriesTest {
    private static final long START_S = 1_800_000_000;
    private static final Settings SETTINGS = Settings.of(List.of(10L), 30, 30, 2, 1);
    private static final FirstJob JOB = FirstJob.of(new byte[] {'P', 'K'}, Map.of());
    private static final Command PLAN = Command.RampStart.of("v2", List.of(99.995, 100.0), 600, false);

    private final ControlState state = ControlState.founding(new Charter(
            Charter.FORMAT,
            "c",
            "s",
            1,
            2,
            "",
            SETTINGS,
            Retention.defaults(SETTINGS),
            false,
            Stream.of("a", "b", "c")
                    .map(name -> new Member(name, name, 7400, null))
                    .toList(),
            false,
            JOB));
    private int requests;

    @BeforeEach
    void deploy() {
        state.apply(new Change.Tick(START_S));
        order(new Command.Deploy("v2", null, Map.of()), true);
        state.apply(new Change.Loaded("v2", "v2-b1", null));
    }

    private Outcome order(Command command, boolean guards) {
        Request request = new Request("r" + ++requests, "ana", command);
        state.apply(new Change.Order(request, revision(), BucketSet.ALL, null, Map.of(), guards, false, false, null));
        return state.answer(request.id());
    }

    private long revision() {
        return state.config().revision();
    }

    private Epoch newest() {
        return state.timeline().routing().newest();
    }

    private Outcome retireTheBase() {
        order(Command.RampSet.of("v2", 99.99, Command.By.BUCKETS), true);
        return order(new Command.Retire("v1"), true);
    }

    @Test
    void anOlderRefusedPauseLeavesTheRevisionThatTheNextEntryNames() {
        state.apply(new Change.Upgrade());
        long before = revision();

        assertThat(order(new Command.Pause(), true).succeeded()).isFalse();

        assertThat(revision()).isEqualTo(before);
    }

    @Test
    void theGuardRepairsWhileTheFoundingJarIsUploadedAgain() {
        order(PLAN, true);
        state.apply(new Change.Step(revision(), BucketSet.ALL, "", true));
        GuardTerms guard = newest().guard();
        state.replay(new ControlEntry.JarChunk(JOB.jarSha256(), 0, 2));

        state.apply(new Change.Repair(revision(), guard, "it differs", Map.of(), false, null));

        assertThat(state.config().ramp().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(state.config().builds().get("v2").jarSha256()).isEqualTo(JOB.jarSha256());
    }

    @Test
    void aHalfDoneUploadOfARunningJarRefusesAPatchOnlyWhereItAlreadyHas() {
        Command patch = new Command.Patch("v1", null, Map.of("a", "b"), null);
        state.replay(new ControlEntry.JarChunk(JOB.jarSha256(), 0, 2));
        assertThat(order(patch, true).succeeded()).isFalse();

        state.apply(new Change.Upgrade());
        assertThat(order(patch, true).succeeded()).isTrue();
    }

    @Test
    void anAbortToARetiredBaseIsVoidUntilTheUpgradeBringsTheBaseBack() {
        assertThat(retireTheBase().succeeded()).isTrue();
        order(PLAN, true);
        Config before = state.config();

        state.apply(new Change.Abort(revision(), "it fails"));
        state.apply(new Change.Abort(revision(), "it fails"));
        assertThat(state.config()).isEqualTo(before);
        assertThat(state.trail(Long.MAX_VALUE, 2))
                .extracting(TrailEntry::action)
                .containsExactly("ramp_start", "void");

        state.apply(new Change.Upgrade());
        state.apply(new Change.Abort(revision(), "it fails"));
        assertThat(newest().owners()).containsOnlyKeys("v1");
        assertThat(state.config().builds()).containsKey("v1");
    }

    @Test
    void theBaseOfAnUnfinishedRampNoLongerRetires() {
        state.apply(new Change.Upgrade());
        assertThat(retireTheBase().message()).contains("the base of a ramp");
    }

    @Test
    void theUpgradesFenceDoesNotPassForAPatchThatAnOldGuardMustKeep() {
        String build = order(new Command.Patch("v2", null, Map.of("a", "b"), null), true)
                .reply()
                .path("build")
                .asText();
        state.apply(new Change.Loaded("v2", build, null));
        order(PLAN, true);
        state.apply(new Change.Step(revision(), BucketSet.ALL, "", true));
        GuardTerms guard = newest().guard();
        order(new Command.Rollback(), true);
        state.apply(new Change.Upgrade());
        state.apply(new Change.Fence("v2", build));

        state.apply(new Change.Repair(revision(), guard, "it differs", Map.of(), false, null));

        assertThat(state.config().builds().get("v2").settings()).isEmpty();
    }

    @Test
    void aGuardsRowsFromBeforeTheUpgradeAreReplayedIfItsBaseWasEverPatched() {
        String build = order(new Command.Patch("v1", null, Map.of("a", "b"), null), true)
                .reply()
                .path("build")
                .asText();
        state.apply(new Change.Loaded("v1", build, null));
        order(PLAN, true);
        state.apply(new Change.Step(revision(), BucketSet.ALL, "", true));
        state.apply(new Change.Tick(START_S + 25));
        state.apply(new Change.Upgrade());
        state.apply(new Change.Fence("v1", build));

        assertThat(order(new Command.Rollback(true), true).succeeded()).isTrue();

        assertThat(newest().order().replayAfterS()).isEqualTo(START_S);
        assertThat(newest().order().outdatesGuardAt(START_S + 20)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecomputeFromBeforeTheUpgradeReachesItsBackfillsUnlessAnOlderEntryEndedIt(boolean older) {
        state.apply(new Change.Tick(START_S + 5));
        order(Command.RampSet.of("v2", 50, Command.By.BUCKETS), false);
        state.apply(new Change.Tick(START_S + 25));
        assertThat(order(new Command.Rollback(true), false).succeeded()).isTrue();
        state.apply(new Change.Upgrade());

        state.apply(new Change.Replace(
                revision(), "v2", Map.of(), older ? null : newest().order().replayAfterS()));

        assertThat(newest().order().kind()).isEqualTo(LedgerOrder.Kind.REPLACE);
        assertThat(newest().order().reach())
                .isEqualTo(older ? null : new LedgerOrder.Reach(0, 0, true, 0, null, List.of(), true));
    }

    @Test
    void anEntryThatFailsHalfWayChangesNothing() {
        order(PLAN, true);
        Epoch before = newest();
        Config config = state.config();

        // The rollback comes first, and then the unknown version.
        GuardTerms unknown = new GuardTerms(before.number(), "v9", "v1", 0, List.of());
        state.apply(new Change.Repair(revision(), unknown, "it differs", Map.of(), false, null));

        assertThat(newest()).isEqualTo(before);
        assertThat(state.config()).isEqualTo(config);
        assertThat(state.trail(Long.MAX_VALUE, 2))
                .extracting(TrailEntry::action)
                .containsExactly("ramp_start", "void");
    }

    @Test
    void aPlanFromBeforeGuardsIsGuardedFromTheFirstWindowAfterTheUpgrade() {
        order(PLAN, false);
        state.apply(new Change.Step(revision(), BucketSet.ALL, "", false));

        state.apply(new Change.Upgrade());
        state.apply(new Change.Tick(START_S + 600));

        GuardTerms guard = state.timeline().routing().guardOf(START_S + 10);
        assertThat(guard.number()).isEqualTo(state.config().ramp().guard());
        assertThat(newest().lanes()).containsExactly(Lane.owner("v2"), guard.baseLane(), guard.clearance());
    }
}
