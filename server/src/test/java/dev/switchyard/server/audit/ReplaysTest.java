package dev.switchyard.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.partition.Replay;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplaysTest {
    private static final Settings SETTINGS = new Settings(List.of(2L), 3, 1, 1, 8, 1, 1, 1, 4);
    private static final Window WINDOW = new Window(2, 100);
    private static final Timeline FOUNDED = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);

    @Test
    void aBucketIsReadFromItsOwnLogsAloneOnceTheTimelineHasPassedItsEvents() {
        Timeline passed = FOUNDED.withTick(200);

        assertThat(logsAsked(passed)).containsExactly(1);
        assertThat(logsAsked(passed.withWidths(Widths.NONE.with(Map.of(1, 2), 1, 200), SETTINGS)))
                .containsExactly(1, 2);
    }

    @Test
    void aNodeThatMayHaveMissedAWideningAsksEveryLog() {
        assertThat(logsAsked(FOUNDED.withTick(101))).containsExactly(0, 1, 2, 3);
    }

    private static IntStream logsAsked(Timeline known) {
        Task.Scope scope = new Task.Scope(WINDOW, BucketSet.of(IntStream.of(1)));
        Build build = new Build("v1-b0", null, Map.of());
        return IntStream.range(0, 4)
                .filter(log -> Replays.mayFindEvents(
                        new Replay(log, "v1", build, scope, SETTINGS.sealsAtS(WINDOW), 2, RowShare.ALL, 0),
                        known,
                        SETTINGS));
    }
}
