package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundBeatTest {
    private final RoundBeat beat = new RoundBeat(8);

    @Test
    void routersMeetOnOneBeatWheneverTheyBegan() {
        assertThat(List.of(beat.nextMs(1_010), beat.nextMs(1_016), beat.nextMs(1_019)))
                .containsOnly(1_020L);
    }

    @Test
    void roundsAreFewerWithFewCoresOrManyNodes() {
        assertThat(new RoundBeat(1).nextMs(990)).isEqualTo(1_015);
        beat.called(40, 40);
        assertThat(beat.nextMs(990)).isEqualTo(1_040);
        beat.called(256, 1000);
        assertThat(beat.nextMs(990)).isEqualTo(1_090);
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

    private List<Boolean> round(boolean wasIdle, int senders) {
        List<Boolean> atOnce = IntStream.range(0, senders)
                .mapToObj(sender -> beat.arrived(wasIdle && sender == 0))
                .toList();
        beat.departed();
        return atOnce;
    }
}
