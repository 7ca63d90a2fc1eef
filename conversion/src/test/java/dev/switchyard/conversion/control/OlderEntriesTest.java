package dev.switchyard.conversion.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.LaterChanges;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.TrailEntry;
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
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import java.util.HashMap;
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

    private OlderControl older = OlderControl.from(
            new Charter(
                    3,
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
                    JOB),
            null);
    private ControlState state;
    private int requests;

    @BeforeEach
    void deploy() {
        tick(START_S);
        order(new Command.Deploy("v2", null, Map.of()), true);
        old("loaded", Map.of("version", "v2", "build", "v2-b1"));
    }

    private Outcome order(Command command, boolean guards) {
        Request request = new Request("r" + ++requests, "ana", command);
        if (older == null) {
            state.apply(
                    new Change.Order(request, revision(), BucketSet.ALL, null, Map.of(), false, List.of(), List.of()));
        } else {
            old(
                    "order",
                    Map.of(
                            "request",
                            request,
                            "revision",
                            revision(),
                            "buckets",
                            BucketSet.ALL,
                            "sealed_s",
                            Map.of(),
                            "guards",
                            guards));
        }
        return state.answer(request.id());
    }

    private void old(String kind, Map<String, Object> fields) {
        Map<String, Object> json = new HashMap<>(fields);
        json.put("change", kind);
        older.replay(new Encoder().putByte(1).putJson(json).bytes(), (chunk, bytes) -> {});
        state = older.inTodaysTypes();
    }

    private void oldStep(boolean guards) {
        old("step", Map.of("revision", revision(), "buckets", BucketSet.ALL, "note", "", "guards", guards));
    }

    private void tick(long timeS) {
        if (older == null) {
            state.replay(new ControlEntry.Tick(timeS));
        } else {
            old("tick", Map.of("time_s", timeS));
        }
    }

    private void convert() {
        state = older.convert();
        older = null;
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
    void anEntryThatNoReleaseWroteIsNamedAndChangesNothing() {
        assertThatThrownBy(() -> old("teleport", Map.of()))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("teleport");
        assertThat(older.inTodaysTypes().snapshot().copy())
                .isEqualTo(state.snapshot().copy());
    }

    @Test
    void anOlderRefusedPauseLeavesTheRevisionThatTheNextEntryNames() {
        old("upgrade", Map.of());
        long before = revision();

        assertThat(order(new Command.Pause(), true).succeeded()).isFalse();

        assertThat(revision()).isEqualTo(before);
    }

    @Test
    void theGuardRepairsWhileTheFoundingJarIsUploadedAgain() {
        order(PLAN, true);
        oldStep(true);
        GuardTerms guard = newest().guard();
        old("jar_chunk", Map.of("sha256", JOB.jarSha256(), "index", 0, "count", 2));

        convert();
        state.apply(new Change.Repair(revision(), guard, "it differs", Map.of(), false));

        assertThat(state.config().ramp().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(state.config().builds().get("v2").jarSha256()).isEqualTo(JOB.jarSha256());
    }

    @Test
    void aHalfDoneUploadOfARunningJarRefusesAPatchOnlyWhereItAlreadyHas() {
        Command patch = new Command.Patch("v1", null, Map.of("a", "b"), null);
        old("jar_chunk", Map.of("sha256", JOB.jarSha256(), "index", 0, "count", 2));
        assertThat(order(patch, true).succeeded()).isFalse();

        convert();
        assertThat(order(patch, true).succeeded()).isTrue();
    }

    @Test
    void anAbortToARetiredBaseIsVoidUntilTheUpgradeBringsTheBaseBack() {
        assertThat(retireTheBase().succeeded()).isTrue();
        order(PLAN, true);
        Config before = state.config();

        old("abort", Map.of("revision", revision(), "reason", "it fails"));
        old("abort", Map.of("revision", revision(), "reason", "it fails"));

        assertThat(state.config()).isEqualTo(before);
        assertThat(state.trail(Long.MAX_VALUE, 2))
                .extracting(TrailEntry::action)
                .containsExactly("ramp_start", "void");

        convert();
        state.apply(new Change.Abort(revision(), "it fails"));
        assertThat(newest().owners()).containsOnlyKeys("v1");
        assertThat(state.config().builds()).containsKey("v1");
    }

    @Test
    void theBaseOfAnUnfinishedRampNoLongerRetires() {
        convert();
        assertThat(retireTheBase().message()).contains("the base of a ramp");
    }

    @Test
    void theUpgradesFenceDoesNotPassForAPatchThatAnOldGuardMustKeep() {
        String build = order(new Command.Patch("v2", null, Map.of("a", "b"), null), true)
                .reply()
                .path("build")
                .asText();
        old("loaded", Map.of("version", "v2", "build", build));
        order(PLAN, true);
        oldStep(true);
        GuardTerms guard = newest().guard();
        order(new Command.Rollback(), true);
        convert();
        state.apply(new Change.Fence("v2", build));

        state.apply(new Change.Repair(
                revision(), guard, "it differs", Map.of(), new LaterChanges(state, guard).hasMovedOn()));

        assertThat(state.config().builds().get("v2").settings()).isEmpty();
    }

    @Test
    void aGuardsRowsFromBeforeTheUpgradeAreReplayedIfItsBaseWasEverPatched() {
        String build = order(new Command.Patch("v1", null, Map.of("a", "b"), null), true)
                .reply()
                .path("build")
                .asText();
        old("loaded", Map.of("version", "v1", "build", build));
        order(PLAN, true);
        oldStep(true);
        tick(START_S + 25);
        convert();
        state.apply(new Change.Fence("v1", build));

        assertThat(order(new Command.Rollback(true), true).succeeded()).isTrue();

        assertThat(newest().order().replayAfterS()).isEqualTo(START_S);
        assertThat(newest().order().outdatesGuardAt(START_S + 20)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecomputeFromBeforeTheUpgradeReachesItsBackfillsUnlessAnOlderEntryEndedIt(boolean ended) {
        tick(START_S + 5);
        order(Command.RampSet.of("v2", 50, Command.By.BUCKETS), false);
        tick(START_S + 25);
        assertThat(order(new Command.Rollback(true), false).succeeded()).isTrue();

        if (ended) {
            old("replace", Map.of("revision", revision(), "version", "v2", "sealed_s", Map.of()));
        } else {
            convert();
            state.apply(new Change.Replace(
                    revision(), "v2", Map.of(), newest().order().replayAfterS()));
        }

        assertThat(newest().order().kind()).isEqualTo(LedgerOrder.Kind.REPLACE);
        assertThat(newest().order().reach())
                .isEqualTo(ended ? null : new LedgerOrder.Reach(0, 0, true, 0, null, List.of(), true));
    }

    @Test
    void anEntryThatFailsHalfWayChangesNothing() {
        order(PLAN, true);
        Epoch before = newest();
        Config config = state.config();

        // The rollback comes first, and then the unknown version.
        GuardTerms unknown = new GuardTerms(before.number(), "v9", "v1", 0, List.of());
        convert();
        state.apply(new Change.Repair(revision(), unknown, "it differs", Map.of(), false));

        assertThat(newest()).isEqualTo(before);
        assertThat(state.config()).isEqualTo(config);
        assertThat(state.trail(Long.MAX_VALUE, 2))
                .extracting(TrailEntry::action)
                .containsExactly("ramp_start", "void");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairBeginsAgainFromItsGuardsLogOnlyForAnEntryThatKnowsOfTheLog(boolean knows) {
        order(new Command.SetRetention(0L, Map.of()), true);
        order(PLAN, true);
        oldStep(true);
        ObjectNode guard = Json.MAPPER.valueToTree(newest().guard());
        guard.remove(List.of("by_member", "bounds"));
        tick(START_S + 120);
        order(new Command.Rollback(), true);
        old("upgrade", Map.of());
        for (String version : List.of("v2", "v1")) {
            Outcome patched = order(new Command.Patch(version, null, Map.of("scale", "2"), null), true);
            Map<String, Object> build =
                    Map.of("version", version, "build", patched.reply().path("build"));
            old("loaded", build);
            old("fence", build);
        }
        Map<String, Long> sealedS = Map.of("v1", state.timeS(), "v2", state.timeS());
        old(
                "repair",
                Map.of(
                        "revision",
                        revision(),
                        "guard",
                        guard,
                        "reason",
                        "",
                        "sealed_s",
                        sealedS,
                        "holds_copies",
                        true));

        Map<String, Object> replace =
                new HashMap<>(Map.of("revision", revision(), "version", "v2", "sealed_s", Map.of()));
        replace.put("log_after_s", knows ? 0 : null);
        old("replace", replace);

        assertThat(newest().order().kind()).isEqualTo(knows ? LedgerOrder.Kind.HOLD : LedgerOrder.Kind.REPLACE);
    }

    @Test
    void aPlanFromBeforeGuardsIsGuardedFromTheFirstWindowAfterTheUpgrade() {
        order(PLAN, false);
        oldStep(false);

        convert();
        tick(START_S + 600);

        GuardTerms guard = state.timeline().routing().guardOf(START_S + 10);
        assertThat(guard.number()).isEqualTo(state.config().ramp().guard());
        assertThat(newest().lanes()).containsExactly(Lane.owner("v2"), guard.baseLane(), guard.clearance());
    }
}
