package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the guard does with the windows of a candidate that it finds too slow. */
class SlowCandidateTest {
    private static final Map<String, String> OWN_CODE = Map.of("slow", "yes");

    private final Rig rig = new Rig();

    private void start(boolean allowDiff) {
        rig.done(new Command.Deploy("v2", null, OWN_CODE));
        rig.done(Command.RampStart.of("v2", List.of(50.0, 100.0), 36_000, allowDiff));
    }

    private void turnSlowAtHalf(long behindS) {
        rig.runUntil(() -> rig.ramp().percent() == 50);
        rig.run(30 + behindS);
        rig.frozenAtS.put(Lane.owner("v2"), rig.state.timeS() - behindS);
        rig.runUntil(() -> rig.ramp().phase() == Phase.ROLLED_BACK);
        assertThat(rig.ramp().reason()).contains("too slow");
    }

    private Map<String, String> code() {
        return rig.state.config().builds().get("v2").settings();
    }

    private @Nullable LedgerOrder hold() {
        return new Recomputes(rig.state.timeline(), rig.charter.settings()).hold("v2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGetsTheBasesBuildAndRowsAndOnlyUnguardedWindowsNeedTheLog(boolean allowDiff) {
        start(allowDiff);
        turnSlowAtHalf(0);

        assertThat(code()).isEmpty();
        assertThat(hold().like()).isEqualTo("v1");
        assertThat(hold().replayAfterS() != null).isEqualTo(allowDiff);
        assertThat(rig.refused(Command.RampSet.of("v2", 1, Command.By.BUCKETS))).contains("has had v1's code");
    }

    @Test
    void withTooShortALogItIsStillRolledBackAndNoWindowGetsRowsOfTwoBuilds() {
        start(true);
        turnSlowAtHalf(rig.state.config().retention().logS() + 120);

        assertThat(code()).isEqualTo(OWN_CODE);
        assertThat(hold()).isNull();
        assertThat(rig.state.trail(Long.MAX_VALUE, 100))
                .extracting(TrailEntry::detail)
                .anyMatch(
                        detail -> detail.contains("the slow build goes on") && detail.contains("the log is kept only"));
    }

    @Test
    void inShadowItKeepsItsBuild() {
        start(false);
        rig.frozenAtS.put(Lane.shadowOf("v2"), rig.state.timeS());
        rig.runUntil(() -> rig.ramp().phase() == Phase.STOPPED);

        assertThat(code()).isEqualTo(OWN_CODE);
    }
}
