package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.routing.Tempo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryBudgetTest {
    @ParameterizedTest
    @CsvSource({"1, 50", "2, 25", "4, 10", "32, 10"})
    void logsThatMoveToANodeKeepTheirBeat(int cores, long periodMs) {
        for (int led = 1; led <= 3; led++) {
            assertThat(periodMs(cores, led, 3, 3)).isEqualTo(periodMs);
            assertThat(periodMs(cores, led, 64, 60)).isEqualTo(periodMs);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 24, 12, 50", "1, 24, 12, 25", "4, 12, 12, 50", "67, 200, 3, 125"})
    void aNodeOfTwoCoresCutsLessOftenIfEachHasManyLogsOrItHasFarTooMany(int led, int logs, int nodes, long periodMs) {
        assertThat(periodMs(2, led, logs, nodes)).isEqualTo(periodMs);
    }

    private static long periodMs(int cores, int led, int logs, int nodes) {
        return new EntryBudget(EntryBudget.usualFor(cores), Tempo.USUAL_MS, 125)
                .cadence(0, new EntryBudget.Leaders(led, logs, nodes), Tempo.USUAL_MS, 0)
                .periodMs();
    }
}
