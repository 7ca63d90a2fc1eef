package dev.switchyard.simulator;

import static dev.switchyard.simulator.LevelsRig.LEVEL;
import static dev.switchyard.simulator.LevelsRig.WITH_LEVELS;
import static dev.switchyard.simulator.LevelsRig.usage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestatedLevelsTest {
    private final LevelsRig rig = new LevelsRig(100);

    @Test
    void aRestatementEndsALevelOnlyIfItIsToldTo() {
        Window quiet = quietWindowWithALevelOf3();
        rig.done(new Command.Deploy("plain", null, Map.of()));

        assertThat(rig.call(restate(quiet, "plain")))
                .asString()
                .startsWith("409")
                .contains(LEVEL, "--end-levels");
        assertThat(rig.call(restate(quiet, "plain").with("dry_run", true)).status())
                .isEqualTo(409);
        assertThat(rig.billed(usage(quiet), LEVEL)).isEqualTo(60);

        assertThat(rig.call(restate(quiet, "plain").with("end_levels", true))).matches(ApiCall.Reply::isOk);
        assertThat(rig.billed(usage(quiet), LEVEL)).isZero();
        assertThat(rig.call(restate(quiet, "plain")))
                .as("with nothing left to end")
                .matches(ApiCall.Reply::isOk);
    }

    @Test
    void aLevelThatOnlyOneTenantsRestatementDefinesCountsToo() {
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        Window span = rig.sealed(rig.nextLarge());
        rig.send(span.startS(), 3);
        assertThat(rig.call(restate(span, "plain"))).matches(ApiCall.Reply::isOk);
        assertThat(rig.call(restate(span, "v1").with("tenant", "acme"))).matches(ApiCall.Reply::isOk);

        assertThat(rig.call(restate(span, "plain")))
                .asString()
                .startsWith("409")
                .contains(LEVEL);
    }

    @Test
    void laterBackfillsGoOnlyToAVersionThatDefinesTheSpansLevels() {
        Window quiet = quietWindowWithALevelOf3();
        assertThat(rig.call(restate(quiet, "v1"))).matches(ApiCall.Reply::isOk);
        rig.done(new Command.Deploy("plain", null, Map.of()));
        rig.done(new Command.Deploy("fixed", null, WITH_LEVELS));
        assertThat(rig.handOver(quiet, "fixed", WITH_LEVELS)).matches(ApiCall.Reply::isOk);

        ApiCall.Reply reply = rig.handOver(quiet, "plain", Map.of());

        assertThat(rig.send(quiet.startS() + 5, 0)).isEqualTo(Verdict.ADJUSTED);
        assertThat(rig.billed(usage(quiet), LEVEL)).isEqualTo(15);
        assertThat(reply).asString().startsWith("409").contains("plain does not define " + LEVEL);
    }

    @Test
    void afterAMoveLaterBackfillsGoOnlyToAVersionThatTakesTheOldLevelFromTheSameFields() {
        Window quiet = quietWindowWithALevelOf3();
        rig.rampTo("plain", Map.of());
        rig.sealed(rig.nextLarge());
        rig.moveAsPlannedTo(Map.of());
        Map<String, String> redefined = Map.of("gauges", "on", "level_fields", "host, value");
        rig.done(new Command.Deploy("again", null, redefined));

        assertThat(rig.handOver(quiet, "again", redefined))
                .asString()
                .startsWith("409")
                .contains("(type, value)", "(host, value)");

        rig.done(new Command.Retire("again"));
        rig.done(new Command.Deploy("same", null, WITH_LEVELS));
        assertThat(rig.handOver(quiet, "same", WITH_LEVELS)).matches(ApiCall.Reply::isOk);
    }

    @Test
    void aHandOverLeavesAnIncompleteWindowsSumsToTheOwnerOfItsLevels() {
        rig.loseAndRestore();
        rig.nextLarge();
        rig.nextLarge();
        Window incomplete = rig.nextLarge();
        Map<String, String> milli = Map.of("gauges", "on", "scale", "1000");
        rig.rampTo("milli", milli);
        rig.awaitTime(incomplete.startS() + 15);
        rig.send(incomplete.startS() + 15, 3);
        rig.rampTo("plain", Map.of());
        rig.sealed(rig.nextLarge());
        rig.done(new Command.Retire("v1"));
        ApiCall usage = usage(incomplete).with("incomplete", true);
        assertThat(rig.billed(usage, "calls")).isEqualTo(3);

        assertThat(rig.handOver(incomplete, "milli", milli)).matches(ApiCall.Reply::isOk);

        assertThat(rig.billed(usage, LEVEL)).isEqualTo(15);
        assertThat(rig.billed(usage, "calls")).isEqualTo(3);
    }

    @Test
    void aRestatementThatSetsLevelsIsRefusedASpanWhoseFirstWindowsHaveExpired() {
        LevelsRig brief = new LevelsRig(2, 100, Map.of(), Map.of(2L, 40L, 20L, 40L));
        Window expired = brief.nextLarge();
        brief.send(expired.startS(), 3);
        brief.awaitTime(expired.endS() + 55);
        brief.done(new Command.Deploy("levels", null, WITH_LEVELS));

        assertThat(brief.call(brief.dated("/v1/restate", new Window(40, expired.startS()))
                        .with("with", "levels")))
                .asString()
                .startsWith("409")
                .contains("before " + Instant.ofEpochSecond(expired.endS()) + " have expired");
        assertThat(brief.call(brief.dated("/v1/restate", new Window(20, expired.endS()))
                        .with("with", "levels")))
                .matches(ApiCall.Reply::isOk);
    }

    @Test
    void aSpanFromBeforeTheFoundingIsRefusedIfARestatementPassedOverTheStartOfItsLevel() {
        LevelsRig brief = new LevelsRig(List.of(2L, 600L), 2, 100, 1, Map.of(), Map.of(2L, 900L));
        Window large = Window.containing(600, brief.nowS() - 1200);
        brief.send(large.startS() + 60, 3);
        brief.done(new Command.Deploy("levels", null, WITH_LEVELS));
        assertThat(brief.call(brief.dated("/v1/restate", large).with("with", "levels")))
                .matches(ApiCall.Reply::isOk);

        assertThat(brief.billed(LevelsRig.usage(large), LEVEL)).isEqualTo(3 * 540);
        assertThat(brief.call(LevelsRig.usage(new Window(60, large.endS() - 60))))
                .asString()
                .startsWith("410")
                .contains("past its retention");
    }

    private Window quietWindowWithALevelOf3() {
        rig.send(rig.nowS(), 3);
        return rig.sealed(rig.nextLarge());
    }

    private ApiCall restate(Window span, String version) {
        return rig.dated("/v1/restate", span).with("with", version);
    }
}
