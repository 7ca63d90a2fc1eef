package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundBeatTest {
    private final RoundBeat beat = new RoundBeat(8, Tempo.QUICK_MS);

    @Test
    void routersMeetOnOneBeatWheneverTheyBegan() {
        assertThat(List.of(beat.nextMs(1_010), beat.nextMs(1_016), beat.nextMs(1_019)))
                .containsOnly(1_020L);
    }

    @Test
    void roundsAreFewerWithFewCoresOrManyNodes() {
        assertThat(new RoundBeat(1, Tempo.QUICK_MS).nextMs(990)).isEqualTo(1_015);
        beat.called(40, 40);
        assertThat(beat.nextMs(990)).isEqualTo(1_040);
        beat.called(256, 1000);
        assertThat(beat.nextMs(990)).isEqualTo(1_090);
    }

    @Test
    void theBeatQuickensUnderManyEventsAndSlowsOnlyOnceTheyAreFarFewer() {
        assertThat(periodsAt(beat, 120, 160, 120, 90, 120)).containsExactly(10L, 6L, 6L, 10L, 10L);
    }

    @Test
    void theQuickBeatIsOffByDefault() {
        assertThat(periodsAt(new RoundBeat(8, Tempo.LEAST_MS), 300)).containsExactly(10L);
    }

    @Test
    void noLoadQuickensARouterWithFewCoresOrManyNodesOrALongerLinger() {
        assertThat(periodsAt(new RoundBeat(1, Tempo.QUICK_MS), 300)).containsExactly(25L);
        assertThat(periodsAt(new RoundBeat(4, Tempo.QUICK_MS), 300)).containsExactly(10L);
        assertThat(periodsAt(new RoundBeat(8, 10), 300)).containsExactly(10L);
        assertThat(periodsAt(new RoundBeat(8, 50), 300)).containsExactly(25L);
        beat.called(9, 9);
        assertThat(periodsAt(beat, 300)).containsExactly(10L);
    }

    @Test
    void aLingerBetweenTheUsualBeatAndTheSlowOneIsTheBeat() {
        assertThat(periodsAt(new RoundBeat(8, 16), 10, 300)).containsExactly(16L, 16L);
    }

    @Test
    void aLoneSenderNeverWaits() {
        for (int round = 0; round < 20; round++) {
            assertThat(round(true, 1)).containsExactly(true);
        }
    }

    @Test
    void sendersThatWaitForTheirAnswersLeaveOnceAllAreBack() {
        round(true, 3);
        assertThat(round(true, 3)).containsExactly(false, false, true);
    }

    @Test
    void aStreamWaitsForTheBeatUntilItHasEnded() {
        for (int round = 0; round <= 30; round++) {
            assertThat(round(round % 3 != 0, 2)).containsOnly(false);
        }
        IntStream.range(0, 10).forEach(quiet -> round(true, 1));
        assertThat(round(true, 1)).containsExactly(true);
    }

    /** The period after three seconds at each rate. */
    private static List<Long> periodsAt(RoundBeat beat, int... eventsPerMs) {
        List<Long> periodsMs = new ArrayList<>();
        long nowMs = 0;
        for (int events : eventsPerMs) {
            for (int ms = 0; ms < 3_000; ms++) {
                beat.arrived(events, false, nowMs++);
            }
            long dueMs = beat.nextMs(nowMs);
            periodsMs.add(beat.nextMs(dueMs) - dueMs);
        }
        return periodsMs;
    }

    private List<Boolean> round(boolean wasIdle, int senders) {
        List<Boolean> atOnce = IntStream.range(0, senders)
                .mapToObj(sender -> beat.arrived(1, wasIdle && sender == 0, 0))
                .toList();
        beat.departed();
        return atOnce;
    }
}
