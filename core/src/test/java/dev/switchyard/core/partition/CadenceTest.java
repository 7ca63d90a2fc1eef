package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CadenceTest {
    @Test
    void batchesAndTicksLeaveAtTheNextTurnAndNeverWaitLongerThanTheLinger() {
        Cadence cadence = new Cadence(125, 31);
        for (long nowMs = -300; nowMs < 300; nowMs++) {
            long dueMs = cadence.batchDueMs(nowMs, 0);
            assertThat(dueMs).isBetween(nowMs + 1, nowMs + 125).isEqualTo(cadence.tickDueMs(nowMs));
            assertThat(Math.floorMod(dueMs, 125)).isEqualTo(31);
        }
        assertThat(cadence.batchDueMs(31, 300)).as("a slow log skips turns").isEqualTo(281);
    }

    @Test
    void withoutTurnsATickLeavesAtOnce() {
        assertThat(Cadence.of(50).tickDueMs(7)).isEqualTo(7);
        assertThat(Cadence.of(50).batchDueMs(7, 0)).isEqualTo(57);
    }
}
