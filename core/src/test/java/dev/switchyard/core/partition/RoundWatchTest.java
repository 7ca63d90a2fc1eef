package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class RoundWatchTest {
    private static final int COMMIT_MS = 2;

    @Test
    void anEntryLeavesWithTheLastRouterOfEachRound() {
        assertThat(entries(10, ms -> ms % 10 == 4 ? 2 : ms % 10 == 6 ? 1 : 0))
                .hasSize(100)
                .allMatch(ms -> ms % 10 == 6);
    }

    @Test
    void aRouterThatStaysAwayIsBrieflyWaitedForTwice() {
        assertThat(entries(10, ms -> ms % 10 != 0 ? 0 : ms < 1_500 ? 3 : 2))
                .containsSequence(1_490, 1_502, 1_512, 1_520);
    }

    @Test
    void onAQuickBeatThatRouterIsWaitedForHalfAsLong() {
        assertThat(entries(6, ms -> ms % 6 != 0 ? 0 : ms < 1_500 ? 3 : 2)).containsSequence(1_494, 1_501, 1_507, 1_512);
    }

    @Test
    void aStreamGetsOneEntryAPeriod() {
        assertThat(entries(10, ms -> 1)).hasSize(100);
    }

    @Test
    void aSenderThatWaitsForEachAnswerIsNeverHeld() {
        assertThat(entries(10, ms -> ms % 4 == 0 ? 1 : 0)).hasSize(250).allMatch(ms -> ms % 4 == 0);
    }

    /** When entries leave in the second second. */
    private static List<Integer> entries(int periodMs, IntUnaryOperator runsAtMs) {
        BatchTimer timer = new BatchTimer();
        Cadence cadence = Cadence.of(periodMs);
        List<Integer> entries = new ArrayList<>();
        boolean awaited = false;
        int committedMs = 0;
        for (int nowMs = 0; nowMs < 2_000; nowMs++) {
            for (int run = 0; run < runsAtMs.applyAsInt(nowMs); run++) {
                timer.arrived(nowMs, nowMs < committedMs);
                awaited = true;
            }
            if (awaited && nowMs >= committedMs && nowMs >= timer.dueMs(cadence)) {
                timer.waited(cadence, nowMs);
                timer.appended(nowMs);
                entries.add(nowMs);
                awaited = false;
                committedMs = nowMs + COMMIT_MS;
            }
        }
        return entries.stream().filter(ms -> ms >= 1_000).toList();
    }
}
