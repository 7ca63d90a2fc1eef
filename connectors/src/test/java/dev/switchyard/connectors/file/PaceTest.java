package dev.switchyard.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @ParameterizedTest
    @CsvSource({"1, 256", "300, 10", "4000, 2"})
    void theLinkIsKeptBusyAndNoChunkUsesUpItsPatienceInTheQueue(long msAChunk, int leastInFlight) {
        Pace pace = new Pace(PATIENCE);
        Deque<Long> sentMs = new ArrayDeque<>();
        for (long nowMs = 0; nowMs < 2_000 * msAChunk; ) {
            while (sentMs.size() < pace.chunks()) {
                sentMs.add(nowMs);
            }
            nowMs += msAChunk;
            Duration wait = Duration.ofMillis(nowMs - sentMs.remove());
            assertThat(wait).isLessThan(PATIENCE);
            pace.answeredAfter(wait);
        }

        assertThat(pace.chunks()).isGreaterThanOrEqualTo(leastInFlight);
    }
}
