package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport.Stuck;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerMessagesTest {
    private static final Settings SETTINGS = new Settings(List.of(60L, 3600L), 900, 30, 7, 48, 4, 15, 3);

    @Test
    void aSetupArrivesWhole() {
        assertThat(List.of(
                        new WorkerMessages.Setup(SETTINGS, new Build("v1.1", null, Map.of()), null),
                        new WorkerMessages.Setup(
                                SETTINGS, new Build("v2.3", "ab", Map.of("größe", "", "b", "😀")), "/a b.jar")))
                .allMatch(setup -> WorkerMessages.Setup.decode(setup.encode()).equals(setup));
    }

    @Test
    void aSetupFromAnEarlierReleaseSaysWhatToDo() {
        assertThatThrownBy(() -> WorkerMessages.Setup.decode(Json.encode(Map.of("format", 2))))
                .hasMessageContaining("restart it");
    }

    @Test
    void aTaskArrivesWhole() {
        Task.Scope scope = new Task.Scope(new Window(60, 1_800_000_000), BucketSet.of(IntStream.of(0, 9, 4095)));
        assertThat(List.of(
                        new Task(Lane.owner("v1"), 0, 0, Long.MIN_VALUE, null),
                        new Task(Lane.shadowOf("v2"), 4095, 1_800_000_001, -7, scope)))
                .map(task -> new WorkerMessages.Open(task, Checkpoint.START))
                .allMatch(open -> WorkerMessages.Open.decode(open.encode()).equals(open));
    }

    @Test
    void aStuckEventArrivesWhole() {
        Stuck stuck = new Stuck(17, "ténant", "meter", "source", "id", Instant.ofEpochSecond(1_800_000_000, 5), "why");
        assertThat(WorkerMessages.decodeStuck(WorkerMessages.encode(stuck))).isEqualTo(stuck);
        Stuck full = stuck.forLackOf(Stuck.Lack.SCRATCH);
        assertThat(WorkerMessages.decodeStuck(WorkerMessages.encode(full))).isEqualTo(full);
    }
}
