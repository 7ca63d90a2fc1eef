package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaWarningsTest {
    @Test
    void aLostLogAndEachTroubleAreNamedOnce() {
        List<ReplicaStatus> replicas =
                List.of(replica(0, true, "takes no entries"), replica(1, false, "takes no entries"), replica(2, false));
        Heartbeat beat = new Heartbeat(new Member("n1", "localhost", 7400, "a"), 0, null, 0, replicas, List.of());

        assertThat(ReplicaWarnings.of(List.of(beat)))
                .satisfiesExactly(
                        lost -> assertThat(lost).startsWith("Every replica of partition-0 has lost committed entries"),
                        trouble -> assertThat(trouble)
                                .isEqualTo("The replica of partition-0, partition-1 on n1 takes no entries."));
    }

    @Test
    void whatANodeKeepsRetryingIsInTheStatus() {
        Rig rig = new Rig();
        rig.failures.put("n1", List.of("cannot read a backfill of log 2: EIO"));
        rig.run(2);

        assertThat(rig.status().warnings()).containsExactly("n1 cannot read a backfill of log 2: EIO.");
    }

    private static ReplicaStatus replica(int log, boolean lost, String... troubles) {
        return new ReplicaStatus(
                GroupId.partition(log),
                false,
                null,
                1,
                0,
                List.of(),
                List.of(),
                false,
                false,
                lost,
                List.of(troubles),
                null);
    }
}
