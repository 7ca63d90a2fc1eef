package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Json;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final Command.RampStart PLAN = Command.RampStart.of("v2", List.of(1.0, 25.0, 100.0), 120, false);
    private static final WorkerReport.Stuck POISON =
            new WorkerReport.Stuck(3, "t", "m", "s", "e7", Instant.EPOCH, "ArithmeticException");

    private final Rig rig = new Rig().deployed("v2");

    private void startAndReach(double percent) {
        rig.done(PLAN);
        rig.runUntil(() -> rig.ramp().percent() == percent);
    }

    private String reasonAt(Phase phase) {
        rig.runUntil(() -> rig.ramp().phase() == phase);
        assertThat(rig.state.timeline().routing().newest().lanes()).containsExactly(Lane.owner("v1"));
        return rig.ramp().reason();
    }

    @Test
    void aGoodCandidateGoesThroughEveryStepWhenThePreviewSaidAcrossLeaders() {
        RampPreview preview =
                Json.MAPPER.convertValue(rig.leader.preview(PLAN, rig.nowMs).reply(), RampPreview.class);
        Outcome started = rig.done(PLAN);
        while (rig.ramp().phase() != Phase.COMPLETE) {
            assertThat(rig.done(PLAN).message()).isEqualTo(started.message());
            rig.failOver();
            rig.run(7);
        }
        assertThat(rig.ramp().steps())
                .extracting(Status.Step::at)
                .isEqualTo(preview.steps().stream()
                        .map(step -> step.reaches().get(0).from())
                        .toList());
        assertThat(rig.state.timeline().routing().newest().lanes()).containsExactly(Lane.owner("v2"));
        assertThat(rig.status().guards().get(0).until()).isEqualTo(preview.baseRetiresAt());
        assertThat(preview.warnings()).noneMatch(warning -> warning.contains("from 0%"));
    }

    @Test
    void aStepByHandEndsThePlanEvenWhileItsLastStepIsWatched() {
        startAndReach(100);
        Command all = Command.RampSet.of("v2", 100, Command.By.TRAFFIC);
        Outcome reply = rig.done(all);
        assertThat(rig.ramp().phase()).isEqualTo(Phase.COMPLETE);
        assertThat(rig.state.timeline().routing().newest().lanes()).containsExactly(Lane.owner("v2"));
        assertThat(rig.done(all).message()).isEqualTo(reply.message());
    }

    @Test
    void thePreviewPointsOutLargeWindowsThatJump() {
        Outcome preview = rig.leader.preview(Command.RampStart.of("v2", List.of(1.0, 100.0), 10, false), rig.nowMs);
        assertThat(preview.reply().get("warnings").get(0).asText()).contains("1m windows would jump from 0% to 100%");
        assertThat(rig.status().epoch()).isEqualTo(1);
    }

    @Test
    void aStepPreparedBeforeAPauseOrARollbackDoesNotLandAfterIt() {
        for (Command stop : List.of(new Command.Pause(), new Command.Rollback())) {
            Rig own = new Rig().deployed("v2");
            own.done(PLAN);
            own.runUntil(() -> own.ramp().percent() == 1);
            Change.Step stale = new Change.Step(own.state.config().revision(), BucketSet.ALL, "");
            own.done(stop);
            long epoch = own.status().epoch();
            own.state.apply(stale);
            own.run(300);
            assertThat(own.status().epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void noStepIsCommittedLongBeforeItsBoundary() {
        startAndReach(100);
        assertThat(rig.state.trail(Long.MAX_VALUE, 100))
                .filteredOn(entry -> entry.action().equals("ramp_step"))
                .extracting(entry -> entry.time().getEpochSecond() % 10)
                .containsExactly(5L, 5L, 5L);
    }

    @Test
    void aPauseShiftsThePlanByItsLength() {
        startAndReach(1);
        Instant planned = rig.ramp().steps().get(1).at();
        rig.done(new Command.Pause());
        rig.run(100);
        rig.done(new Command.Resume());
        rig.runUntil(() -> rig.ramp().percent() == 25);
        assertThat(rig.ramp().steps().get(1).at()).isEqualTo(planned.plusSeconds(100));
    }

    @Test
    void wrongTotalsEndThePlanBeforeTheCandidateOwnsABucket() {
        rig.differingShare = 0.001;
        rig.done(PLAN);
        assertThat(reasonAt(Phase.STOPPED)).contains("totals differ");
        assertThat(rig.state.timeline().routing().epochs())
                .noneMatch(epoch -> epoch.owners().containsKey("v2"));
        rig.differingShare = 0;
        rig.run(20);
        startAndReach(100);
    }

    @Test
    void aDifferenceInMovedBucketsRollsBackEvenWhilePausedUnlessItIsAllowed() {
        rig.differingShare = 0.01;
        rig.done(new Command.RampStart(
                "v2", PLAN.steps(), 600L, Command.By.BUCKETS, false, 2, List.of(), List.of(), List.of()));
        rig.runUntil(() -> rig.ramp().percent() == 25);
        assertThat(rig.state.timeline().routing().newest().guardedBuckets()).isEqualTo(rig.buckets("v2"));
        rig.done(new Command.Pause());
        rig.differingShare = 0.03;
        assertThat(reasonAt(Phase.ROLLED_BACK)).contains("by up to 3%");
        rig.done(Command.RampStart.of("v2", PLAN.steps(), 60, true));
        rig.runUntil(() -> rig.ramp().phase() == Phase.COMPLETE);
    }

    @Test
    void noStepIsTakenUntilRowsAreCompared() {
        rig.rows = 0;
        rig.done(PLAN);
        rig.run(600);
        assertThat(rig.ramp().phase()).isEqualTo(Phase.SHADOW);
        assertThat(rig.ramp().waiting()).contains("no rows are compared yet", "late events");
        rig.rows = 1;
        rig.run(10);
        rig.rows = 0;
        rig.runUntil(() -> rig.ramp().percent() == 1);
    }

    @Test
    void aStuckCandidateIsRolledBackAndStatusNamesTheEventAndTheFix() {
        startAndReach(25);
        rig.worker = (node, ok) -> ok.lane().equals(Lane.owner("v2")) && node.equals("n1")
                ? new WorkerReport(ok.lane(), ok.build(), true, null, 0, List.of(POISON), 0)
                : ok;
        assertThat(reasonAt(Phase.ROLLED_BACK)).contains("e7", "log 3", "ArithmeticException");
        assertThat(rig.status().stuck())
                .containsExactly(
                        new Status.Stuck("v2", false, Lane.Role.OWNER, "n1", POISON, "switchyard patch v2 --like v1"));
    }

    @Test
    void aFullTemporaryFolderHoldsThePlanAndIsNotBlamedOnTheCandidate() {
        startAndReach(25);
        WorkerReport.Stuck full = WorkerReport.Stuck.withoutEvent(3, Instant.EPOCH, "/tmp: no space")
                .forLackOf(WorkerReport.Stuck.Lack.SCRATCH);
        rig.worker = (node, ok) -> ok.lane().equals(Lane.owner("v2"))
                ? new WorkerReport(ok.lane(), ok.build(), true, null, 0, List.of(full), 0)
                : ok;
        rig.frozenAtS.put(Lane.owner("v2"), rig.state.timeS());
        rig.run(120);
        assertThat(rig.ramp().phase()).isEqualTo(Phase.RAMPING);
        assertThat(rig.ramp().percent()).isEqualTo(25);
        assertThat(rig.status().stuck())
                .isNotEmpty()
                .allMatch(stuck -> stuck.fix().startsWith("make room"));

        rig.worker = (node, ok) -> ok;
        rig.frozenAtS.clear();
        rig.runUntil(() -> rig.ramp().phase() == Phase.COMPLETE);
    }

    @Test
    void crashesCountOnlyIfTheBaseOnThatNodeDoesNotShareThem() {
        startAndReach(1);
        rig.worker = (node, ok) -> new WorkerReport(ok.lane(), ok.build(), true, null, 3, List.of(), 0);
        rig.run(10);
        assertThat(rig.ramp().phase()).isEqualTo(Phase.RAMPING);
        rig.worker = (node, ok) -> new WorkerReport(
                ok.lane(), ok.build(), true, null, ok.lane().version().equals("v2") ? 5 : 3, List.of(), 0);
        assertThat(reasonAt(Phase.ROLLED_BACK)).contains("died or hung 2 times");
    }

    @Test
    void aCandidateThatFallsBehindIsStopped() {
        rig.done(PLAN);
        rig.frozenAtS.put(Lane.shadowOf("v2"), rig.state.timeS());
        assertThat(reasonAt(Phase.STOPPED)).contains("too slow");
    }

    @Test
    void aCandidateThatOnlyJustKeepsUpGetsNoTraffic() {
        rig.done(PLAN);
        rig.run(38); // The first step falls due before the verdict.
        rig.worker = (node, ok) -> new WorkerReport(
                ok.lane(),
                ok.build(),
                true,
                null,
                0,
                List.of(),
                ok.lane().version().equals("v2") ? 1 : 0);
        assertThat(reasonAt(Phase.STOPPED)).contains("no time to spare");
    }

    @Test
    void deadMachinesAndASilentLedgerHoldThePlanButBlameNobody() {
        startAndReach(1);
        rig.down.add("n0");
        rig.state.timeline().routing().newest().lanes().stream()
                .filter(lane -> lane.version().equals("v1"))
                .forEach(lane -> rig.frozenAtS.put(lane, rig.state.timeS()));
        rig.frozenAtS.put(Lane.owner("v2"), rig.state.timeS() - 2);
        rig.run(200);
        assertThat(rig.ramp().waiting()).contains("behind");
        rig.frozenAtS.clear();
        rig.ledgerUp = false;
        rig.run(200);
        assertThat(rig.ramp().percent()).isEqualTo(1);
        rig.ledgerUp = true;
        rig.runUntil(() -> rig.ramp().phase() == Phase.COMPLETE);
    }

    @Test
    void aRowOutsideItsBoundsStopsTheShadowThoughItIsWithinTheTolerance() {
        Rig own = new Rig().deployed("v2");
        own.differingShare = 0.05;
        own.breaksBounds = true;
        own.done(new Command.RampStart(
                "v2", List.of(100.0), 0L, Command.By.BUCKETS, false, 10, List.of("m=-20%..0%"), List.of(), List.of()));

        own.runUntil(() -> own.ramp().phase() != Phase.SHADOW);

        assertThat(own.ramp().phase()).isEqualTo(Phase.STOPPED);
    }
}
