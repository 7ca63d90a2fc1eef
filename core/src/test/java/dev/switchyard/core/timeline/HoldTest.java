package dev.switchyard.core.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(60L), 900, 300, 2, 2).withPartitions(8);

    private final Timeline start = Timeline.founding("v1", false).withTick(100).withTick(101);

    @Test
    void eachLogGetsTheTicksUpToItsOwnFloor() {
        Timeline all = start.withSplit(SETTINGS).withTick(102).withTick(103).withTick(104);
        Hold hold = new Hold(1, new Floors(103, Map.of(1, 100L)));

        assertThat(hold.allowed(all, 0).timeS()).isEqualTo(103);
        assertThat(hold.allowed(all, 1).timeS()).isEqualTo(100);
        assertThat(hold.allowed(all, 3).timeS()).isEqualTo(103);
        assertThat(Hold.NONE.allowed(all, 1)).isSameAs(all);
    }

    @Test
    void aSplitWaitsForTheTickThatFollowsIt() {
        assertWaitsForItsTick(start.withSplit(SETTINGS));
    }

    @Test
    void aWideningWaitsForTheTickThatFollowsIt() {
        assertWaitsForItsTick(start.withWidths(Widths.NONE.with(Map.of(7, 2), 1, start.timeS()), SETTINGS));
    }

    @Test
    void aRampsEpochComesAheadOfItsTicks() {
        Timeline all = start.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS);

        assertThat(Hold.upTo(all, 100).routing().newestNumber()).isEqualTo(2);
    }

    private static void assertWaitsForItsTick(Timeline rerouted) {
        Timeline all = rerouted.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS)
                .withTick(500);

        assertThat(List.of(100L, 101L, 499L, 500L))
                .map(floorS -> Hold.upTo(all, floorS).routing().newestNumber())
                .containsExactly(1L, 1L, 1L, 3L);
    }
}
