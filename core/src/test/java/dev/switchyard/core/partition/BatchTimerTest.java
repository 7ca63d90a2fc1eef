package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTimerTest {
    private static final Cadence CADENCE = new Cadence(50, 7);

    private final BatchTimer timer = new BatchTimer();
    private final List<Long> appendsMs = new ArrayList<>();

    @Test
    void aSteadyStreamGetsOneEntryOnEachBeat() {
        for (long nowMs = 0; nowMs < 1000; nowMs++) {
            timer.arrived(nowMs, false);
            appendIfDue(nowMs);
        }
        assertThat(appendsMs.subList(1, appendsMs.size())).hasSize(19).allMatch(atMs -> atMs % 50 == 7);
    }

    @Test
    void aRoundLeavesOnceItIsWholeOnAnyBeatThatRoutersShare() {
        Cadence slower = new Cadence(16, 7);
        for (long beatMs = 0; beatMs < 160; beatMs += 16) {
            timer.arrived(beatMs, false);
            assertThat(timer.dueMs(slower)).isLessThanOrEqualTo(beatMs);
            timer.waited(slower, beatMs);
            timer.appended(beatMs);
        }
    }

    @Test
    void anEventAfterAQuietSpellLeavesAtOnce() {
        timer.appended(100);
        timer.arrived(300, false);
        assertThat(timer.dueMs(CADENCE)).isLessThan(300);
    }

    @Test
    void aSenderThatWaitsForEachAnswerIsNotHeldToTheBeatAndAStreamBringsItBack() {
        long arrivesMs = 0;
        for (long nowMs = 0; nowMs < 1000; nowMs++) {
            if (nowMs >= arrivesMs) {
                timer.arrived(arrivesMs, false);
                arrivesMs = appendIfDue(nowMs) ? nowMs + 5 : arrivesMs;
            }
        }
        assertThat(appendsMs).as("the beat would give 20").hasSizeGreaterThan(3 * 20);

        appendsMs.clear();
        for (long nowMs = 1000; nowMs < 2000; nowMs++) {
            timer.arrived(nowMs, false);
            appendIfDue(nowMs);
        }
        assertThat(appendsMs).hasSizeLessThan(25);
    }

    private boolean appendIfDue(long nowMs) {
        boolean due = nowMs >= timer.dueMs(CADENCE);
        if (due) {
            timer.waited(CADENCE, nowMs);
            timer.appended(nowMs);
            appendsMs.add(nowMs);
        }
        return due;
    }
}
