package dev.switchyard.core.control.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.control.leader.Status.VersionState;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommandsTest {
    private final Rig rig = new Rig().deployed("v2", "v3");

    private static Command.RampSet set(String version, double percent) {
        return Command.RampSet.of(version, percent, Command.By.BUCKETS);
    }

    private Status.Version version(String name) {
        return rig.status().versions().stream()
                .filter(version -> version.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    @Test
    void aStepTakesEffectAtTheNextBoundaryAndRepeatsItsReply() {
        Outcome first = rig.done(set("v2", 25));
        assertThat(first.reply().get("epoch").asLong()).isEqualTo(2);
        assertThat(first.reply().get("effective_from").asText()).isEqualTo("2027-01-15T08:00:10Z");
        assertThat(rig.buckets("v2").size()).isEqualTo(1024);
        rig.run(30);
        assertThat(rig.done(set("v2", 25))).isEqualTo(first);
        assertThat(rig.status().versions()).extracting(Status.Version::percent).containsExactly(75.0, 25.0, 0.0);
    }

    @Test
    void aSecondCandidateWaitsForTheFirstToFinishOrRollBack() {
        rig.done(set("v2", 25));
        assertThat(rig.refused(set("v3", 1))).contains("v2 is being ramped");
        rig.done(new Command.Rollback());
        rig.done(set("v3", 100));
        rig.done(set("v2", 50));
        assertThat(rig.state.timeline().routing().newest().owners()).containsOnlyKeys("v2", "v3");
    }

    @Test
    void rollbackWorksAfterTheLastStepListsOpenWindowsAndRepeatsItsReply() {
        assertThat(rig.refused(new Command.Rollback())).contains("no ramp");
        rig.done(set("v2", 100));
        rig.run(75);
        Outcome first = rig.done(new Command.Rollback());
        assertThat(rig.buckets("v1")).isEqualTo(BucketSet.ALL);
        assertThat(first.reply().get("open_windows").findValuesAsText("end"))
                .containsExactly("2027-01-15T08:01:20Z", "2027-01-15T08:02:00Z");
        rig.run(30);
        assertThat(rig.done(new Command.Rollback())).isEqualTo(first);
        assertThat(rig.status().epoch()).isEqualTo(3);
    }

    @Test
    void aVersionRetiresOnlyOnceTheLedgerHasSealedItsWindows() {
        assertThat(rig.refused(new Command.Retire("v1"))).contains("has buckets");
        rig.done(set("v2", 100));
        assertThat(rig.refused(new Command.Retire("v1"))).contains("2027-01-15T08:01:30Z");
        rig.frozenAtS.put(Lane.owner("v1"), rig.state.timeS());
        rig.run(200);
        assertThat(rig.refused(new Command.Retire("v1"))).contains("not sealed on time");
        assertThat(version("v1").state()).isEqualTo(VersionState.DRAINING);
        rig.frozenAtS.clear();
        rig.run(1);
        assertThat(version("v1").state()).isEqualTo(VersionState.STANDBY);
        assertThat(rig.done(new Command.Retire("v1"))).isEqualTo(rig.done(new Command.Retire("v1")));
        assertThat(rig.refused(new Command.Rollback())).contains("retired");
        assertThat(rig.refused(set("v1", 1))).contains("retired");
        assertThat(rig.refused(new Command.Deploy("v1", null, Map.of()))).contains("never reused");
    }

    @Test
    void aGuardsBaseDoesNotRetireUntilItHasRestatedItsWindowsBackfills() {
        rig.done(Command.RampStart.of("v2", List.of(50.0, 100.0), 20, false));
        rig.runUntil(() -> !rig.buckets("v2").isEmpty());
        Window guarded = new Window(10, rig.state.timeline().routing().newest().effectiveFromS());
        rig.toMend.add(Order.ofRecompute(guarded, BucketSet.ALL, new Recompute(5, "v2", "v2-b1", null)));
        rig.run(300);
        assertThat(rig.refused(new Command.Retire("v1"))).contains("backfills");
        rig.toMend.clear();
        rig.run(1);
        rig.done(new Command.Retire("v1"));
    }

    @Test
    void aStepThatWasReplacedBeforeItTookEffectOwnsNothing() {
        rig.done(set("v2", 50));
        rig.done(new Command.Rollback());
        rig.done(new Command.Retire("v2"));
    }

    @Test
    void aRetirementPreparedBeforeAStepIsJudgedAgainAfterIt() {
        rig.committing = false;
        rig.send(set("v2", 50));
        List<Outcome> retired = rig.send(new Command.Retire("v2"));
        rig.committing = true;
        rig.commit();
        assertThat(retired).extracting(Outcome::kind).containsExactly(Outcome.Kind.REFUSED);
    }

    @Test
    void aRollbackIsAnsweredOnlyOnceItIsAppliedAndValid() {
        rig.done(set("v2", 50));
        rig.committing = false;
        rig.send(set("v2", 75));
        List<Outcome> replies = rig.send(new Command.Rollback());
        rig.run(3);
        assertThat(replies).isEmpty();
        rig.committing = true;
        rig.commit();
        assertThat(replies.get(0).reply().get("epoch").asLong()).isEqualTo(4);
        assertThat(rig.buckets("v1")).isEqualTo(BucketSet.ALL);
    }

    @Test
    void aRequestSentAgainToTheNextLeaderDoesNotUndoARollback() {
        Request request = new Request("once", "ana", set("v2", 50));
        Outcome first = rig.send(request).get(0);
        rig.done(new Command.Rollback());
        rig.failOver();
        assertThat(rig.send(request).get(0).message()).isEqualTo(first.message());
        assertThat(rig.buckets("v1")).isEqualTo(BucketSet.ALL);
    }

    @Test
    void aBuildThatCannotLoadLeavesNothingBehind() {
        rig.worker = (node, ok) -> ok.lane().version().matches("v4|.*trial")
                ? new WorkerReport(ok.lane(), ok.build(), false, "scale is not a number", 0, List.of(), 0)
                : ok;
        assertThat(rig.refused(new Command.Deploy("v4", null, Map.of("scale", "x"))))
                .contains("scale is not a number");
        assertThat(rig.refused(new Command.Patch("v1", null, Map.of("scale", "x"), null)))
                .contains("scale is not a number");
        rig.worker = (node, ok) -> ok;
        rig.done(new Command.Deploy("v4", null, Map.of("scale", "2")));
        rig.done(new Command.Patch("v1", null, Map.of(), "v4"));
        assertThat(version("v1").build().settings()).isEqualTo(Map.of("scale", "2"));
        Build patched = version("v1").build();
        rig.done(new Command.Patch("v1", null, Map.of("scale", "2"), null));
        assertThat(version("v1").build()).isEqualTo(patched);
    }

    @Test
    void deployWaitsForEveryLiveNodeButNotForADeadOne() {
        rig.down.add("n2");
        rig.worker = (node, ok) -> new WorkerReport(ok.lane(), ok.build(), node.equals("n0"), null, 0, List.of(), 0);
        List<Outcome> replies = rig.send(new Command.Deploy("v4", null, Map.of()));
        rig.run(10);
        assertThat(replies).isEmpty();
        assertThat(rig.refused(set("v4", 1))).contains("still loading");
        rig.worker = (node, ok) -> ok;
        rig.run(1);
        assertThat(replies).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
    }

    @Test
    void aJarCanBeDeployedOnlyWhenWholeAndIsDroppedWhenUnused() {
        String jar = Tokens.hash("jar");
        rig.state.replay(new ControlEntry.JarChunk(jar, 1, 2));
        rig.state.replay(new ControlEntry.JarChunk(jar, 0, 2));
        assertThat(rig.refused(new Command.Deploy("v4", jar, Map.of()))).contains("upload");
        rig.state.replay(new ControlEntry.JarChunk(jar, 1, 2));
        rig.state.replay(new ControlEntry.JarChunk(Tokens.hash("other"), 0, 1));
        rig.done(new Command.Deploy("v4", jar, Map.of()));
        rig.state.replay(new ControlEntry.Tick(rig.realS() + 7200));
        rig.run(1);
        assertThat(rig.state.jars()).containsExactly(jar);
    }

    @Test
    void theLastOperatorTokenAndAMistypedNameCannotBeRevoked() {
        assertThat(rig.refused(new Command.RevokeToken("operator"))).contains("last operator token");
        rig.done(new Command.CreateToken("bo", Tokens.hash("second"), Grant.Role.OPERATE, null));
        assertThat(rig.refused(new Command.RevokeToken("operater"))).contains("no token");
        rig.done(new Command.RevokeToken("operator"));
        rig.done(new Command.RevokeToken("operator"));
        assertThat(rig.state.config().tokens()).containsOnlyKeys(Tokens.hash("second"));
    }

    @Test
    void malformedCommandsAreInvalid() {
        for (String json : List.of(
                "{'command':'deploy'}",
                "{'command':'deploy','version':'v 2'}",
                "{'command':'deploy','version':'v9','jar_sha256':'../x'}",
                "{'command':'deploy','version':'v9','settings':{'a':null}}",
                "{'command':'patch','version':'v2'}",
                "{'command':'ramp_set','version':'v2','percent':101}",
                "{'command':'ramp_set','version':'v2','percent':'NaN'}",
                "{'command':'ramp_set','version':'v2','percent':1,'first':['a'],'last':['a']}",
                "{'command':'ramp_start','version':'v2','steps':[5,5]}",
                "{'command':'ramp_start','version':'v2','steps':[null]}",
                "{'command':'ramp_start','version':'v2','over_s':-1}",
                "{'command':'create_token','name':'t'}",
                "{'command':'drain'}",
                "{'command':'set_retention','windows_s':{'7':60}}")) {
            Command command = Json.decode(Bytes.of(json.replace('\'', '"').getBytes(UTF_8)), Command.class);
            assertThat(rig.execute(command).kind()).as(json).isEqualTo(Outcome.Kind.INVALID);
        }
    }

    @Test
    void theTrailNamesWhoDidWhatAndSurvivesASnapshot() {
        rig.done(set("v2", 5));
        rig.done(new Command.Rollback());
        Bytes snapshot = rig.state.snapshot();
        rig.failOver();
        assertThat(rig.state.snapshot().copy()).isEqualTo(snapshot.copy());
        assertThat(rig.state.trail(Long.MAX_VALUE, 2))
                .extracting(entry -> entry.actor() + " " + entry.action() + " " + entry.epoch())
                .containsExactly("ana ramp_set 2", "ana rollback 3");
    }
}
