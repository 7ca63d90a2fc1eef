package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StrainGaugeTest {
    private final StrainGauge gauge = new StrainGauge(() -> new CpuMeter.Reading(0.25, 0.25));

    @Test
    void aMachineCountsAsBusyUntilItHasBeenWatchedForAWhile() {
        assertThat(seconds(1, 0, 0, 0).cpu()).isEqualTo(0.85);
        assertThat(seconds(4, 0, 0, 0)).isEqualTo(new Strain(0.25, false, false));
    }

    @Test
    void aShortStallOrAFewLateVerdictsDoNotMakeItSlow() {
        assertThat(seconds(2, 0, 10, 0).slowOfLate()).isFalse();
        assertThat(seconds(10, 6, 4, 0).slowOfLate()).isFalse();
    }

    @Test
    void mostlyLateVerdictsMakeItSlowAndItIsRememberedForAMinute() {
        assertThat(seconds(3, 4, 6, 0).slow()).isTrue();
        assertThat(seconds(59, 10, 0, 0))
                .isEqualTo(new Strain(0.25, 0.25, false, true, Map.of(GroupId.partition(7), 1000L)));
        assertThat(seconds(1, 10, 0, 0).slowOfLate()).isFalse();
    }

    @Test
    void eachRelapseDoublesItsRestUntilItHasBeenWellForFiveMinutes() {
        for (int restS : new int[] {60, 120, 240, 480, 960, 1920, 1920}) {
            assertRestsAfterBeingSlow(restS);
        }
        seconds(300, 10, 0, 0);
        assertRestsAfterBeingSlow(60);
    }

    private void assertRestsAfterBeingSlow(int restS) {
        seconds(10, 0, 10, 0);
        assertThat(seconds(restS - 1, 0, 0, 0).slowOfLate()).isTrue();
        assertThat(seconds(1, 0, 0, 0).slowOfLate()).isFalse();
    }

    @Test
    void aLeaderThatGivesNoVerdictsIsSlow() {
        assertThat(seconds(3, 0, 0, 10).slow()).isTrue();
    }

    private Strain seconds(int count, int prompt, int late, int unanswered) {
        for (int second = 0; second < count; second++) {
            for (int run = 0; run < prompt + late + unanswered; run++) {
                gauge.asked(7, 100);
                if (run < prompt + late) {
                    gauge.judged(run < prompt ? 200 : 1000);
                }
            }
            gauge.look();
        }
        return gauge.strain();
    }
}
