package dev.switchyard.core.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecomputedLevelsTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);
    private static final long PATCHED_S = 6000;

    @Test
    void aRecomputeDefinesItsBuildsLevelsInTheWindowsThatHadNotSealed() {
        LevelMeters levels =
                new LevelMeters("v1", "v1-b1", PATCHED_S, List.of(new LevelSource("vcpus", "vm", "id, value")));
        LedgerOrder replace = LedgerOrder.hold(
                        "v1", PATCHED_S, "v1-b1", null, 0L, new LedgerOrder.Reach(0, 0, true, 0, null))
                .replacement(PATCHED_S, Map.of("v1", PATCHED_S));
        Timeline timeline = Timeline.founding("v1", false)
                .withTick(PATCHED_S)
                .withLevels(levels, SETTINGS)
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), null, replace, SETTINGS);

        DefinedLevels defined = new DefinedLevels(timeline.routing(), SETTINGS);

        assertThat(defined.include("vcpus", new Window(60, PATCHED_S - 900), "v1"))
                .isTrue();
        assertThat(defined.include("vcpus", new Window(60, PATCHED_S - 960), "v1"))
                .isFalse();
    }
}
