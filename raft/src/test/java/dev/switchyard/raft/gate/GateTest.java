package dev.switchyard.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import org.junit.jupiter.api.Test;

class GateTest {
    private static final ReplicaId A = new ReplicaId("a", 0);
    private static final ReplicaId B = new ReplicaId("b", 0);
    private static final ReplicaId C = new ReplicaId("c", 0);
    private static final List<ReplicaId> ALL = List.of(A, B, C);

    private final Gate gate = new Gate(A, ALL);

    private static Report report(ReplicaId id, long term, long lastIndex) {
        return new Report(id, term, new Position(3, lastIndex), ALL, 0);
    }

    private void weigh(Report... reports) {
        gate.weigh(List.of(reports), any -> true, null, true);
    }

    @Test
    void oneReportOpensNothing() {
        weigh(report(A, 3, 5), report(B, 3, 5), report(C, 3, 5).asTombstone());
        assertThat(gate.waitingFor()).containsExactly("c");
        assertThat(gate.admitsLeader(99)).isFalse();
        assertThat(gate.admitsCandidate(99, new Position(98, 99))).isFalse();
    }

    @Test
    void usedTermsAndWorseLogsAreRefused() {
        weigh(report(A, 3, 5), report(B, 4, 5), report(C, 3, 9));
        assertThat(gate.admitsCandidate(5, new Position(3, 8))).isFalse();
        assertThat(gate.admitsCandidate(4, new Position(3, 9))).isFalse();
        assertThat(gate.admitsCandidate(5, new Position(3, 9))).isTrue();
        assertThat(gate.admitsLeader(3)).isFalse();
        assertThat(gate.admitsLeader(4)).isTrue();
    }

    @Test
    void floorOnAnEntryThatWasLostIsReplacedByAFullRoundOnly() {
        weigh(report(A, 3, 5), report(B, 3, 5), report(C, 3, 9));
        weigh(report(A, 3, 5), report(B, 3, 5));
        assertThat(gate.admitsCandidate(4, new Position(3, 5))).isFalse();
        weigh(report(A, 3, 5), report(B, 3, 5), report(C, 3, 5));
        assertThat(gate.admitsCandidate(4, new Position(3, 5))).isTrue();
    }

    @Test
    void configurationFromBeforeAnInvitationDoesNotExcludeTheNewcomer() {
        ReplicaId newcomer = new ReplicaId("d", 8);
        assertThat(new Report(A, 3, new Position(3, 20), ALL, 7).excludes(newcomer))
                .isFalse();
        assertThat(new Report(A, 4, new Position(4, 21), ALL, -1).excludes(newcomer))
                .isFalse();
        assertThat(new Report(A, 4, new Position(4, 21), ALL, 21).excludes(newcomer))
                .isTrue();
    }
}
