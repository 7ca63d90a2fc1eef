package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClosedTimeTest {
    private static final Settings SETTINGS = Settings.of(List.of(10L, 60L), 30, 30, 2, 1);

    private final LogReader reader = new LogReader(SETTINGS, Checkpoint.START);
    private Timeline timeline = Timeline.EMPTY;

    @ParameterizedTest
    @CsvSource({"1, 115", "2, 15"})
    void identitiesDoNotAgeWhileTheClusterIsClosed(int clusterVersion, long served) {
        timeline = Timeline.founding("v1", false, clusterVersion).withTick(1000);
        tick(10);
        timeline = timeline.withClosed(true, SETTINGS);
        tick(100);
        timeline = timeline.withClosed(false, SETTINGS);
        tick(5);

        assertThat(reader.served()).isEqualTo(served);
    }

    private void tick(int times) {
        for (int i = 0; i < times; i++) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            Advance advance = timeline.after(reader.timeS(), reader.routing().newestNumber());
            long index = reader.index() + 1;
            reader.read(
                    index,
                    new PartitionEntry.Batch(-1, index, 0, 0, advance, List.of(), EventBlock.EMPTY, Backfill.NONE),
                    new LogReader.Listener() {});
        }
    }
}
