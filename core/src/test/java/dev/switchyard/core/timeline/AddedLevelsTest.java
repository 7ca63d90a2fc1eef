package dev.switchyard.core.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddedLevelsTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 3);

    private Timeline timeline = Timeline.founding("v1", true).withTick(100);

    @Test
    void aPatchBeforeTheOpeningLeavesNoGap() {
        loads("v1", 0, "disk");
        loads("v1", 0, "cpu");
        loads("v1", 100, "cpu");

        assertThat(timeline.routing().levelsAddedTo("v1")).isEmpty();
    }

    @Test
    void aLaterOneDoes() {
        loads("v1", 0, "cpu", "disk");
        loads("v1", 0, "disk");
        loads("v1", 100, "cpu", "disk", "memory");
        loads("v2", 100, "cpu");

        assertThat(timeline.routing().levelsAddedTo("v1")).containsExactly("cpu", "memory");
        assertThat(timeline.routing().levelsAddedTo("v2")).isEmpty();
    }

    private void loads(String version, long fromS, String... meters) {
        List<LevelSource> sources = Stream.of(meters)
                .map(meter -> new LevelSource(meter, "vm", "id, value"))
                .toList();
        String build = version + "-b" + timeline.routing().newestNumber();
        timeline = timeline.withLevels(new LevelMeters(version, build, fromS, sources), SETTINGS);
    }
}
