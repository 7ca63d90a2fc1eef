package dev.switchyard.load.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    @Test
    void eventsAreDueAtEachStepsRateInTurnAndThenAtTheLastingOne() throws InterruptedException {
        Pacer pacer = new Pacer(new Pacer.Steps(List.of(2_000L, 4_000L), Duration.ofMillis(2)), 8_000, 2, 1);
        long dueNs = pacer.await(1);
        for (int gapUs : List.of(1000, 500, 500, 500, 500, 250, 250)) {
            long beforeNs = dueNs;
            dueNs = pacer.await(1);
            assertThat(dueNs - beforeNs).isEqualTo(gapUs * 1000L);
        }
    }
}
