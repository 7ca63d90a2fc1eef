package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ColdStartTest {
    private final ColdStart group = new ColdStart(false);

    @Test
    void aGroupThatHasReplacedThreeSilentLeadersExcusesAStallButNotALoss() {
        for (long term = 1; term <= 4; term++) {
            assertThat(group.excuses(2_500)).isFalse();
            group.noteSilence();
            group.noteLeader(term);
        }
        assertThat(group.excuses(2_500)).isTrue();
        assertThat(group.excuses(ColdStart.SILENCE_MS)).isFalse();
    }

    @Test
    void plannedHandoversAreNoStormEvenAfterAFailover() {
        group.noteLeader(1);
        group.noteSilence();
        for (long term = 2; term <= 10; term++) {
            group.noteLeader(term);
        }
        assertThat(group.excuses(2_500)).isFalse();
    }
}
