package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower on a fake clock, whose leader calls every 50 ms while it is well. */
class LeaderSilenceTest {
    private static final int STEP_MS = 50;

    private long nowMs;
    private final Hearing hearing = new Hearing(() -> nowMs);
    private final LeaderSilence silence = new LeaderSilence(hearing, () -> nowMs);
    private boolean leaderCalls = true;
    private boolean neighbourAnswers = true;

    @BeforeEach
    void settle() {
        run(3 * RecentMax.SPAN_MS);
    }

    @Test
    void aCalmNodeGivesABusyLeaderUpWellWithinASecond() {
        assertThat(msUntilGivenUp()).isBetween(550L, 700L);
    }

    @Test
    void aNodeThatWasLateItselfWaitsLongerUntilItHasBeenCalmForAWhile() {
        nowMs += 400;
        run(1_000);
        assertThat(silence.leftMs()).isGreaterThan(1_800);

        settle();
        assertThat(msUntilGivenUp()).isLessThanOrEqualTo(700);
    }

    @Test
    void aLeaderThatStalledAndWentOnMayStallForLongerNextTime() {
        leaderCalls = false;
        run(550);
        leaderCalls = true;
        run(1_000);

        assertThat(msUntilGivenUp()).isGreaterThan(1_400);
    }

    @Test
    void aNodeThatHearsNobodyKnowsThatItIsCutOffAndBlamesItsLeaderOnlyAtTheLimit() {
        neighbourAnswers = false;

        assertThat(msUntilGivenUp()).isEqualTo(LeaderSilence.MOST_MS);
        assertThat(hearing.isCutOff()).isTrue();
        hearing.heard();
        assertThat(hearing.isCutOff()).isFalse();
    }

    @Test
    void aNodeKnowsThatItIsCutOffByTheTimeTheOthersElect() {
        neighbourAnswers = false;
        leaderCalls = false;

        run(400);
        assertThat(hearing.isCutOff()).isFalse();
        run(500);
        assertThat(hearing.isCutOff()).isTrue();
    }

    @Test
    void aNodeThatWasFrozenNeitherBlamesItsLeaderNorIsSlowAtTheNextFault() {
        nowMs += 10_000;
        hearing.tick();
        silence.tick();

        assertThat(hearing.isCutOff()).isFalse();
        assertThat(msUntilGivenUp()).isBetween(550L, 1_000L);
    }

    @Test
    void noStallMakesItWaitBeyondTheLimit() {
        nowMs += 3_000;
        run(1_000);

        assertThat(msUntilGivenUp()).isEqualTo(LeaderSilence.MOST_MS);
    }

    private long msUntilGivenUp() {
        long fromMs = nowMs;
        leaderCalls = false;
        while (silence.leftMs() > 0) {
            run(STEP_MS);
        }
        return nowMs - fromMs;
    }

    private void run(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; ) {
            nowMs += STEP_MS;
            if (nowMs % RatisSettings.TICK_MS == 0) {
                if (hearing.tick() && neighbourAnswers) {
                    hearing.heard();
                }
                silence.tick();
            }
            if (leaderCalls) {
                silence.heard(1);
            }
        }
    }
}
