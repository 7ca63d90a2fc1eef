package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Release;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ramp never ships the base's code under a candidate's name. */
class BorrowedCodeTest {
    private static final String JAR = Tokens.hash("billing-2.jar");
    private static final Command DEPLOY = new Command.Deploy("v2", JAR, Map.of("scale", "1000"));
    private static final Command PLAN = Command.RampStart.of("v2", List.of(50.0, 100.0), 20, false);
    private static final Command STEP = Command.RampSet.of("v2", 60, Command.By.BUCKETS);
    private static final Command LIKE_BASE = new Command.Patch("v2", null, Map.of(), "v1");
    private static final String CAUSE = "v2 has had v1's code";

    private Rig rig = new Rig();

    private void rampHalfWay() {
        rig.run(2);
        rig.state.replay(new ControlEntry.JarChunk(JAR, 0, 1));
        rig.done(DEPLOY);
        rig.done(PLAN);
        rig.runUntil(() -> rig.ramp().percent() == 50);
    }

    private void theGuardRepairs() {
        rig.differingShare = 0.9;
        rig.runUntil(() -> rig.ramp().phase() == Phase.ROLLED_BACK && runsTheStockJob());
        rig.differingShare = 0;
        rig.run(30);
    }

    private boolean runsTheStockJob() {
        return rig.state.config().builds().get("v2").jarSha256() == null;
    }

    private @Nullable String lenderInStatus() {
        return rig.status().versions().get(1).borrowedFrom();
    }

    @ParameterizedTest
    @ValueSource(strings = {"the guard", "rollback --recompute"})
    void aRetryIsRefusedOnceTheCandidateHasTheBasesBuild(String cause) {
        rampHalfWay();
        if (cause.equals("the guard")) {
            theGuardRepairs();
        } else {
            rig.done(new Command.Rollback(true));
        }
        rig.failOver();
        rig.run(3);

        assertThat(List.of(DEPLOY, PLAN, STEP))
                .allSatisfy(command -> assertThat(rig.refused(command))
                        .contains(CAUSE, "switchyard patch v2 --jar FILE --set scale=VALUE"));
        assertThat(lenderInStatus()).isEqualTo("v1");
    }

    @Test
    void aPlainRollbackLeavesTheCandidateFitForAnotherRamp() {
        rampHalfWay();
        rig.done(new Command.Rollback());

        rig.done(PLAN);
        assertThat(lenderInStatus()).isNull();
    }

    @Test
    void aPatchMustNameEachPartThatWasReplaced() {
        rampHalfWay();
        theGuardRepairs();

        rig.done(new Command.Patch("v2", null, Map.of("other", "1"), null));
        assertThat(rig.refused(PLAN)).contains("--jar FILE --set scale=VALUE");
        rig.done(new Command.Patch("v2", JAR, Map.of(), null));
        assertThat(rig.refused(PLAN)).contains("patch v2 --set scale=VALUE");
        // The base has no such setting either, so this changes no code.
        rig.done(new Command.Patch("v2", null, Map.of("scale", ""), null));

        assertThat(lenderInStatus()).isNull();
        rig.done(PLAN);
        rig.runUntil(() -> rig.ramp().phase() == Phase.COMPLETE);
        assertThat(runsTheStockJob()).isFalse();
    }

    @Test
    void aPatchThatCannotLoadChangesNothing() {
        rampHalfWay();
        theGuardRepairs();
        rig.worker = (node, ok) -> ok.lane().version().endsWith("trial")
                ? new WorkerReport(ok.lane(), ok.build(), false, "it does not load", 0, List.of(), 0)
                : ok;

        rig.refused(new Command.Patch("v2", JAR, Map.of("scale", "1"), null));

        assertThat(rig.refused(PLAN)).contains(CAUSE);
    }

    @Test
    void itIsStillRefusedOnceAnotherVersionIsTheBase() {
        rampHalfWay();
        theGuardRepairs();
        rig.done(new Command.Deploy("v3", JAR, Map.of()));
        rig.done(Command.RampSet.of("v3", 100, Command.By.BUCKETS));

        assertThat(rig.refused(PLAN)).contains(CAUSE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAnOperatorsOwnPatchLikeTheBaseARampGoesAheadAndSaysWhoseCodeItIs(boolean repairedFirst) {
        rampHalfWay();
        if (repairedFirst) {
            theGuardRepairs();
        }
        rig.done(new Command.Rollback());
        rig.done(LIKE_BASE);

        assertThat(lenderInStatus()).isEqualTo("v1");
        assertThat(List.of(PLAN, STEP))
                .allSatisfy(command -> assertThat(rig.done(command).message()).contains("v2 runs v1's code"));
    }

    @Test
    void aVersionThatWasDeployedWithTheBasesCodeHasLostNothing() {
        rig.deployed("v2").done(STEP);
        rig.done(new Command.Rollback(true));

        rig.done(PLAN);
    }

    @Test
    void beforeTheUpgradeIsFinalizedItIsRefusedWithNoNewField() {
        rig = new Rig(
                Charter.PREVIOUS_FORMAT,
                Rig.members(3, 0),
                6,
                6,
                old -> old.nodes
                        .keySet()
                        .forEach(node -> old.releases.put(
                                node, new Release("0.6.0", ClusterVersion.OLDEST, ClusterVersion.SECOND))));
        rampHalfWay();
        theGuardRepairs();

        assertThat(rig.refused(PLAN)).contains(CAUSE);
        assertThat(rig.state.config().versions()).allMatch(version -> version.borrowed() == null);
        rig.done(new Command.Patch("v2", JAR, Map.of(), null));
        rig.done(PLAN);
    }
}
