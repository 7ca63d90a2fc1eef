package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoneLeaderWatchTest {
    private final List<ReplicaStatus> replicas = new ArrayList<>();
    private final List<String> called = new ArrayList<>();
    private final LoneLeaderWatch watch = new LoneLeaderWatch(() -> replicas, called::add);

    /** As on a new node, when the first move to it is given up. */
    @Test
    void aNodeThatLosesItsOnlyLogBeforeTheFirstEntryCallsNobody() {
        lookAt(appliedThrough(-1));
        lookAt();

        assertThat(called).isEmpty();
    }

    @Test
    void theLeaderOfEveryGroupIsCalledWhileItsLogsAreBusy() {
        lookAt(appliedThrough(10));
        lookAt(appliedThrough(11));
        assertThat(called).isEmpty();

        lookAt(appliedThrough(100));
        assertThat(called).containsOnly("a");
    }

    private void lookAt(ReplicaStatus... held) {
        replicas.clear();
        replicas.addAll(List.of(held));
        watch.look((delayMs, task) -> task.run());
    }

    private static ReplicaStatus appliedThrough(long index) {
        List<String> none = List.of();
        return new ReplicaStatus(
                GroupId.partition(0),
                false,
                "a",
                1,
                index,
                List.of("a", "b", "c"),
                none,
                true,
                false,
                false,
                none,
                null);
    }
}
