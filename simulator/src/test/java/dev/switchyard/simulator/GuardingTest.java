package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A guard's long life, with minutes and hours. The candidate bills 10 more for an event whose id starts with "rare". */
class GuardingTest {
    private static final Window HOUR = new Window(3600, Script.START_S + 3600);
    private static final long HOUR_SEALS_S = 2 * 3600 + 900;

    private final Script script = new Script(2);

    /** The plan ends at 11:02, so the guard has the hour from 11:00, and none of its later minutes. */
    private void completePlan(double tolerancePercent, String... expectDiff) {
        script.order(new Command.Deploy("v2", null, Map.of("surcharge_on", "rare")));
        script.until(3250);
        script.order(new Command.RampStart(
                "v2",
                List.of(100.0),
                0L,
                Command.By.BUCKETS,
                false,
                tolerancePercent,
                List.of(expectDiff),
                List.of(),
                List.of()));
        for (long second = 3310; second < 3850; second += 60) {
            script.until((double) second);
            script.accept(second, 100);
        }
        assertThat(config().ramp().phase()).isEqualTo(Phase.COMPLETE);
    }

    private void sendAt(long second, String meter, String id) {
        script.until((double) second);
        Usage usual = script.event(second, 1);
        script.send(new Usage(new Usage.Identity("acme", meter, "edge", id), usual.timeNanos(), BigDecimal.ONE));
    }

    private Config config() {
        return script.simulation.referee.decisions.state().config();
    }

    private String sealedHour() {
        script.until(HOUR_SEALS_S + 15);
        assertThat(script.ledger().isSealed(HOUR)).isTrue();
        return script.read(HOUR).replaceFirst("version \\d+: ", "");
    }

    @Test
    void aDifferenceLongAfterThePlanRollsBackAndRepairsTheUnguardedMinutesToo() {
        completePlan(0);
        sendAt(5400, "calls", "rare-1");
        script.until(5500);
        assertThat(config().ramp().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(script.read(new Window(60, Script.START_S + 5400))).endsWith("v2 counts 1 and sums 1");
        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 401");
    }

    @Test
    void onceAnotherRampHasBegunTheGuardOnlyPatchesAndRecomputes() {
        completePlan(0);
        script.order(new Command.Deploy("v3", null, Map.of()));
        script.order(Command.RampSet.of("v3", 100, Command.By.BUCKETS));
        sendAt(5400, "calls", "rare-1");
        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 401");
        assertThat(config().base()).isEqualTo("v3");
        assertThat(config().builds().get("v2").settings()).isEmpty();
    }

    @Test
    void aRecomputeDoesNotCopyWhatTheBasesOldBuildComputed() {
        completePlan(0);
        script.order(new Command.Patch("v1", null, Map.of("scale", "2"), null, true));
        script.order(new Command.Rollback(true));

        assertThat(sealedHour()).isEqualTo("v2 counts 4 and sums 800");
    }

    @Test
    void aPatchToTheBasesNewCodeIsNotUndoneByItsOldRows() {
        completePlan(0);
        script.until(3900); // Both have committed the last event, so the patch alone shows no difference.
        script.order(new Command.Patch("v1", null, Map.of("scale", "2"), null));
        String jar = config().builds().get("v1").jarSha256();
        script.order(new Command.Patch("v2", jar, Map.of("scale", "2", "surcharge_on", ""), null, true));

        assertThat(sealedHour()).isEqualTo("v2 counts 4 and sums 800");
        assertThat(config().ramp().phase()).isEqualTo(Phase.COMPLETE);
    }

    @Test
    void aRepairAfterTheBaseWasPatchedSealsOneBuildsRows() {
        completePlan(0);
        script.order(new Command.Patch("v1", null, Map.of("scale", "10"), null, true));
        sendAt(5400, "calls", "e");

        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 4010");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aRepairReplaysTheLogThatItsGuardKeptPastTheRetention(boolean keepsBuild) {
        script.order(new Command.SetRetention(5L, Map.of()));
        completePlan(0);
        script.until(3900);
        if (keepsBuild) {
            script.order(new Command.Rollback());
            script.order(new Command.Patch("v2", null, Map.of("scale", "100"), null));
        }
        script.order(new Command.Patch("v1", null, Map.of("scale", "10"), null));
        sendAt(5400, "calls", "e");

        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 4010");
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void anOldGuardRepairsItsWindowsButTakesBackNoLaterPatchOrRamp(boolean patched, boolean ramped) {
        completePlan(0);
        script.order(new Command.Rollback());
        if (patched) {
            script.order(new Command.Patch("v2", null, Map.of("scale", "2"), null));
        }
        if (ramped) {
            script.order(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
        }
        Build chosen = config().builds().get("v2");
        sendAt(5400, "calls", "rare-1");

        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 401");
        assertThat(config().builds().get("v2")).isEqualTo(chosen);
    }

    @Test
    void anOldGuardsRepairAfterBothWerePatchedSealsOneBuildsRows() {
        completePlan(0);
        script.until(3900); // So that only the last event shows a difference.
        script.order(new Command.Rollback());
        script.order(new Command.Patch("v1", null, Map.of("scale", "10"), null, true));
        script.order(new Command.Patch("v2", null, Map.of("scale", "100"), null));
        script.order(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
        sendAt(5400, "calls", "e");
        script.until(5600);

        assertThat(script.read(new Window(60, Script.START_S + 5400)))
                .as("a minute of the later ramp")
                .endsWith("v2 counts 1 and sums 100");
        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 4010");
        assertThat(config().builds().get("v2").settings()).containsEntry("scale", "100");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anOldGuardsRepairFollowsAPatchOfTheBaseThoughNothingDiffersAfterIt(boolean underWay) {
        completePlan(0);
        script.until(3900);
        script.order(new Command.Rollback());
        script.order(new Command.Patch("v2", null, Map.of("scale", "10"), null, true));
        script.await(() -> script.simulation.referee.decisions.state().trail(Long.MAX_VALUE, 9).stream()
                .anyMatch(entry -> entry.detail().contains(underWay ? "keeps its build" : "now have v1's rows")));
        script.order(new Command.Patch("v1", null, Map.of("scale", "10"), null, true));
        sendAt(5400, "calls", "e");

        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 4010");
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void anOldGuardsRepairLeavesTheCandidateTheMetersThatMayDiffer(boolean basePatched, int guardedSum) {
        completePlan(0, script.event(0, 1).identity().meter());
        script.until(3900);
        script.order(new Command.Rollback());
        script.order(new Command.Patch("v2", null, Map.of("scale", "10"), null, true));
        sendAt(4500, "guarded", "differs");
        script.until(4600);
        if (basePatched) {
            script.order(new Command.Patch("v1", null, Map.of("scale", "2"), null, true));
        }
        script.until(5400);
        script.accept(5400, 1);

        assertThat(sealedHour().split(", "))
                .containsExactlyInAnyOrder("v2 counts 5 and sums 4010", "v2 counts 1 and sums " + guardedSum);
    }

    /** The minute is due to seal while the first guard's hour is replayed. */
    @Test
    void aPatchOfTheBaseReplaysTheCopiedRowsOfEachOfItsGuards() {
        completePlan(0);
        script.order(new Command.Rollback());
        script.order(Command.RampStart.of("v2", List.of(100.0), 0, false));
        for (long second = 3910; second < 4200; second += 60) {
            sendAt(second, "calls", "shadowed-" + second);
        }
        script.until(4300);
        Window minute = new Window(60, Script.START_S + 4260);
        script.order(new Command.Rollback());
        script.order(new Command.Patch("v2", null, Map.of("scale", "10"), null));
        script.accept(4270, 1);
        script.until(4500);
        assertThat(script.read(minute)).endsWith("v2 counts 1 and sums 1");

        script.until(4320 + 900 - 3);
        script.simulation.client.command(new Command.Patch("v1", null, Map.of("scale", "10"), null, true), any -> {});
        script.await(() -> config().builds().get("v1").settings().containsKey("scale"));
        script.accept(4319, 1);
        script.await(() -> script.ledger().isSealed(minute));

        assertThat(script.read(minute)).endsWith("v2 counts 2 and sums 20");
    }

    @Test
    void theBaseCannotRetireUntilTheLastGuardedWindowHasSealed() {
        completePlan(0);
        script.until(HOUR_SEALS_S - 10);
        Outcome refused = script.answer(reply -> script.simulation.client.command(new Command.Retire("v1"), reply));
        assertThat(refused.message()).contains("the guard compares v2 with v1", "12:15:00");
        assertThat(sealedHour()).isEqualTo("v2 counts 4 and sums 400");
        script.order(new Command.Retire("v1"));
    }

    @Test
    void aStuckBaseHoldsSealingButNotFinalityUntilItIsPatched() {
        completePlan(0);
        script.order(new Command.Patch("v1", null, Map.of("fails_on", "exports"), null));
        sendAt(5400, "exports", "e");
        script.until(HOUR_SEALS_S + 300);
        assertThat(script.read(HOUR)).contains("v2 counts 4 and sums 400");
        assertThat(script.ledger().isSealed(HOUR)).isFalse();
        assertThat(config().ramp().phase()).isEqualTo(Phase.COMPLETE);
        script.order(new Command.Patch("v1", null, Map.of("fails_on", ""), null));
        script.await(() -> script.ledger().isSealed(HOUR));
    }

    @Test
    void aDifferenceWithinTheToleranceSeals() {
        completePlan(25);
        sendAt(5400, "calls", "rare-1");
        assertThat(sealedHour()).isEqualTo("v2 counts 6 and sums 411");
        assertThat(config().ramp().phase()).isEqualTo(Phase.COMPLETE);
    }

    /** Alone, the candidate counts 2 for 1 and sums 11 for 1. The hour has a count of 4 and a sum of 400. The minute has no guard. */
    @ParameterizedTest
    @CsvSource({"25, COMPLETE, v2 11", "10, ROLLED_BACK, v1 1"})
    void aBackfillsDifferenceIsAShareOfItsWholeRow(double tolerancePercent, Phase expected, String billed) {
        completePlan(tolerancePercent);
        script.until(7300);
        Usage usual = script.event(5400, 1);
        Usage rare =
                new Usage(new Usage.Identity("acme", "calls", "edge", "rare-1"), usual.timeNanos(), BigDecimal.ONE);
        script.simulation.client.send(List.of(rare), true, (same, verdict) -> {});
        script.until(7330);

        assertThat(script.ledger().adjustments().page(0, null, 10).adjustments())
                .extracting(each ->
                        each.window() + " " + each.version() + " " + each.sum().intValueExact())
                .containsExactlyInAnyOrder("1h " + billed, "1m v2 11");
        assertThat(config().ramp().phase()).isEqualTo(expected);
    }

    @Test
    void anHourThatIsPastTheToleranceIsRepairedWhenItCloses() {
        completePlan(10);
        sendAt(5400, "calls", "rare-1");
        assertThat(sealedHour()).isEqualTo("v2 counts 5 and sums 401");
    }
}
