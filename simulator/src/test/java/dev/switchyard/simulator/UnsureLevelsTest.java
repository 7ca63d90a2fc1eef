package dev.switchyard.simulator;

import static dev.switchyard.simulator.LevelsRig.LEVEL;
import static dev.switchyard.simulator.LevelsRig.WITH_LEVELS;
import static dev.switchyard.simulator.LevelsRig.usage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnsureLevelsTest {
    private final LevelsRig rig = new LevelsRig(10, 100, WITH_LEVELS, Map.of());

    @Test
    void aStopAndAStartAtOneTimeAreNamedUntilAnEventJustAfterSettlesThem() {
        Window span = rig.nextLarge();
        long atS = span.startS() + 5;
        rig.send(atS, 0);
        rig.send(atS, 4);

        assertThat(rig.billed(usage(rig.sealed(span)), LEVEL)).isZero();
        assertThat(ambiguousKeys(span))
                .contains("'calls'", "'acme'", LEVEL, Instant.ofEpochSecond(atS).toString());

        rig.send(atS + 1, 4);
        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isEqualTo(80);
        assertThat(ambiguousKeys(span)).isEmpty();
    }

    @Test
    void aSealedReplyNamesNoKeyThatACheckpointWouldHide() {
        Window span = rig.nextLarge();
        rig.send(span.startS() + 5, 0);
        rig.send(span.startS() + 5, 4);

        assertThat(ambiguousKeys(rig.sealed(rig.nextLarge()))).isEmpty();
        assertThat(ambiguousKeys(new Window(2, span.startS() + 10))).contains("'calls'");
    }

    @Test
    void aLateStartBillsThoughItIsDatedBeforeThePatchThatAddedItsLevel() {
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        long startS = rig.nextLarge().startS();
        rig.awaitTime(startS + 1);
        rig.done(new Command.Patch("plain", null, WITH_LEVELS, null));

        assertThat(rig.send(startS, 3)).isEqualTo(Verdict.ACCEPTED);

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isEqualTo(60);
        assertThat(rig.billed(usage(new Window(20, startS)).with("window", "2s"), LEVEL))
                .isEqualTo(60);
        assertThat(ambiguousKeys(new Window(20, startS))).contains("before a patch defined");
    }

    @Test
    @ExpectedToFail(
            value = "The build before the patch records no stop, so the late start holds",
            withExceptions = AssertionError.class)
    void aLateStartBillsNothingAfterAStopThatCameBeforeThePatch() {
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        long startS = rig.nextLarge().startS();
        rig.awaitTime(startS + 2);
        rig.send(startS + 1, 0);
        rig.awaitTime(startS + 5);
        rig.done(new Command.Patch("plain", null, WITH_LEVELS, null));
        rig.send(startS, 3);

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isZero();
    }

    @Test
    void aClusterThatIsRestoredWithAJobThatHasNoLevelsComesToSaySo() {
        rig.send(rig.nowS(), 3);
        rig.moveAsPlannedTo(Map.of());

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isZero();
    }

    @Test
    void aStartThatWaitedForAStuckVersionBillsIfItsPatchAddsTheLevel() {
        rig.rampTo("stuck", Map.of("fails_on", "calls"));
        rig.send(rig.nextLarge().startS(), 3);
        rig.nextLarge();
        rig.nextLarge();

        rig.done(new Command.Patch("stuck", null, Map.of("gauges", "on", "fails_on", ""), null));

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isEqualTo(60);
    }

    private String ambiguousKeys(Window span) {
        return rig.call(usage(span)).json().path("ambiguous_keys").toString();
    }
}
