package dev.switchyard.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasTest {
    private static final List<ReplicaId> MEMBERS =
            Stream.of("b", "c", "d").map(node -> new ReplicaId(node, 0)).toList();

    @ParameterizedTest
    @CsvSource({"c, true", "a, false"})
    void onlyAMembersLaterEraIsTakenOver(String peer, boolean taken) {
        VoteOut voteOut = new VoteOut(MEMBERS.get(0), new Attendance(1));
        Gate gate = new Gate(MEMBERS.get(0), MEMBERS);
        Exclusion later = Exclusion.NONE.abandoned();
        List<Report> peers = Stream.of("a", "c", "d")
                .map(node -> report(node, node.equals(peer) ? later : Exclusion.NONE))
                .toList();

        voteOut.weigh(peers, report("b", Exclusion.NONE), Position.START, gate, true);

        assertThat(voteOut.due()).isEqualTo(taken ? later : null);
    }

    private static Report report(String node, Exclusion exclusion) {
        Report.Stance stance = new Report.Stance(exclusion, true, List.of());
        return new Report(
                new ReplicaId(node, 0),
                1,
                Position.START,
                MEMBERS,
                1,
                0,
                false,
                false,
                0,
                false,
                1L,
                Map.of(),
                Position.START,
                true,
                stance);
    }
}
