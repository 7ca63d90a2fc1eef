package dev.switchyard.server.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.Answers;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PressureGaugeTest {
    private long nowMs;
    private boolean coresAreShort;
    private boolean workersLag;
    private final PressureGauge gauge =
            new PressureGauge(() -> coresAreShort, () -> false, () -> workersLag, () -> nowMs);

    @Test
    void aStrainedLeaderCountsIfMuchGoesToItAndIsNotPassedOn() {
        hear(100, true);
        hear(100, false);
        assertThat(next()).isEqualTo(Pressure.CPU);
        assertThat(gauge.isStrained()).isFalse();

        hear(100, true);
        hear(5_000, false);
        assertThat(next()).isEqualTo(Pressure.NONE);
    }

    @Test
    void aJobThatLagsWithCoresToSpareSlowsNoSender() {
        workersLag = true;
        assertThat(next()).isEqualTo(Pressure.NONE);

        coresAreShort = true;
        assertThat(next()).isEqualTo(Pressure.WORKERS);
    }

    private void hear(int events, boolean strained) {
        gauge.heard(new Answers(
                List.of(Optional.of(new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[events]))), 0, strained));
    }

    private Pressure next() {
        nowMs += PressureGauge.READ_EVERY_MS;
        return gauge.pressure();
    }
}
