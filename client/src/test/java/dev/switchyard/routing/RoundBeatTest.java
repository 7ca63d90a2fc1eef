package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundBeatTest {
    @Test
    void theFirstRoundsAreQuickAndLaterOnesFallJustBeforeTheLeadersBeat() {
        assertThat(rounds(1_016, 3, 3)).startsWith(1_016L, 1_018L, 1_022L, 1_030L, 1_040L, 1_065L, 1_090L);
        assertThat(rounds(1_001, 3, 3)).contains(1_040L, 1_065L, 1_090L);
    }

    @Test
    void roundsThatCallManyNodesAreFewer() {
        assertThat(rounds(0, 40, 40).subList(10, 20)).allMatch(atMs -> atMs % 50 == 40);
        assertThat(rounds(0, 256, 1000).subList(10, 20)).allMatch(atMs -> atMs % 100 == 90);
    }

    private static List<Long> rounds(long firstMs, int nodes, int runs) {
        RoundBeat beat = new RoundBeat();
        return Stream.iterate(firstMs, atMs -> atMs + beat.waitMs(atMs, nodes, runs))
                .limit(20)
                .toList();
    }
}
