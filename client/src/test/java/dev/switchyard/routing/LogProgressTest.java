package dev.switchyard.routing;

import static dev.switchyard.routing.LogProgress.STALLED_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogProgressTest {
    private final LogProgress progress = new LogProgress();

    @Test
    void aFailoverIsNoStallAndAVerdictEndsOne() {
        progress.judged(0);
        assertThat(stallsAfterWaiting(0, 3_000)).isFalse();
        assertThat(progress.answers(3_000)).isFalse();
        assertThat(stallsAfterWaiting(3_000, STALLED_MS)).isTrue();
        progress.judged(STALLED_MS);
        assertThat(progress.isStalled(STALLED_MS)).isFalse();
    }

    @Test
    void anOldStallIsNotHeldAgainstNewEvents() {
        assertThat(stallsAfterWaiting(0, STALLED_MS)).isTrue();
        assertThat(progress.isStalled(60_000)).isFalse();
        assertThat(stallsAfterWaiting(60_000, 61_000)).isFalse();
    }

    private boolean stallsAfterWaiting(long fromMs, long toMs) {
        for (long nowMs = fromMs; nowMs <= toMs; nowMs += 10) {
            progress.waits(nowMs);
        }
        return progress.isStalled(toMs);
    }
}
