package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JudgingTimeTest {
    @Test
    void aLogThatStaysBusyAsksForAsManyAsTheCoresFit() {
        assertThat(seconds(new JudgingTime(4), 20, 900)).isZero();
        assertThat(seconds(new JudgingTime(16), 20, 900)).isEqualTo(2);
        assertThat(seconds(new JudgingTime(128), 20, 900)).isEqualTo(4);
    }

    @Test
    void burstsAndSeveralEasyLogsAskForNothing() {
        JudgingTime time = new JudgingTime(32);
        for (int minute = 0; minute < 5; minute++) {
            assertThat(seconds(time, 15, 1000)).isZero();
            assertThat(seconds(time, 45, 400)).isZero();
        }
    }

    private static int seconds(JudgingTime time, int count, long eachLogMs) {
        int wanted = 0;
        for (int second = 0; second < count; second++) {
            time.add(0, eachLogMs * 1_000_000);
            time.add(1, eachLogMs * 1_000_000);
            wanted = time.look();
        }
        return wanted;
    }
}
