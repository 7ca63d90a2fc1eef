package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A head start runs out, so on real replicas a pause could change who wins. These tests ask for the order itself. */
class ElectionsTest {
    private static final Position LAST = new Position(3, 70);

    /** The lot differs from group to group, so an order that holds in all of these is not the lot's doing. */
    private static final List<GroupId> GROUPS =
            IntStream.range(0, 100).mapToObj(GroupId::partition).toList();

    enum Follower {
        READY(false, false),
        LEADING_MORE(false, false),
        ON_A_BUSY_NODE(false, true),
        JUST_OPENED(true, false),
        LOADING(true, true);

        private final boolean unprepared;
        private final boolean busy;

        Follower(boolean unprepared, boolean busy) {
            this.unprepared = unprepared;
            this.busy = busy;
        }

        Report on(String node) {
            return on(node, LAST);
        }

        Report on(String node, Position last) {
            return new Report(
                    new ReplicaId(node, 0),
                    last.term(),
                    last,
                    List.of(),
                    0,
                    last.index(),
                    unprepared,
                    busy,
                    this == LEADING_MORE ? 2 : 1,
                    true,
                    null,
                    Map.of(),
                    null,
                    false,
                    null);
        }
    }

    @Test
    void anUnpreparedFollowerStandsAfterAPreparedOneEvenOnABusyNode() {
        for (Follower unprepared : List.of(Follower.JUST_OPENED, Follower.LOADING)) {
            assertStandsBefore(Follower.READY, unprepared);
            assertStandsBefore(Follower.ON_A_BUSY_NODE, unprepared);
        }
    }

    @Test
    void ofTwoThatAreEquallyPreparedTheOneOnABusyNodeStandsLast() {
        assertStandsBefore(Follower.READY, Follower.ON_A_BUSY_NODE);
        assertStandsBefore(Follower.JUST_OPENED, Follower.LOADING);
    }

    @Test
    void ofTwoThatAreReadyTheOneWhoseNodeLeadsLessStandsFirst() {
        assertStandsBefore(Follower.READY, Follower.LEADING_MORE);
        assertStandsBefore(Follower.LEADING_MORE, Follower.ON_A_BUSY_NODE);
    }

    @ParameterizedTest
    @EnumSource
    void equalsAgreeOnALotThatFavoursNoNode(Follower both) {
        List<GroupId> wonByA = groupsWhereFirst(both.on("a"), both.on("b"));
        List<GroupId> wonByB = groupsWhereFirst(both.on("b"), both.on("a"));
        assertThat(wonByA).hasSizeBetween(35, 65).doesNotContainAnyElementsOf(wonByB);
        assertThat(wonByB).hasSize(GROUPS.size() - wonByA.size());
    }

    @Test
    void nobodyWaitsForAFollowerWithAnotherLog() {
        for (Position other : List.of(new Position(3, 69), new Position(3, 71), new Position(2, 70))) {
            assertThat(groupsWhereFirst(Follower.READY.on("a", other), Follower.LOADING.on("b")))
                    .isEmpty();
        }
    }

    @Test
    void ofThreeThatHaveNoLeaderExactlyOneStandsAndEachIsThatOneInAThirdOfTheGroups() {
        List<Report> all =
                Stream.of("a", "b", "c").map(node -> ofThree(node, LAST, true)).toList();
        for (GroupId group : GROUPS) {
            assertThat(all.stream()
                            .filter(own -> Takeover.shouldStand(
                                    group,
                                    own,
                                    all.stream()
                                            .filter(peer -> !peer.equals(own))
                                            .toList())))
                    .containsExactly(all.get(group.value() % 3));
        }
    }

    @Test
    void afterALeaderIsLostExactlyOneFollowerStandsAndOnlyIfBothHaveLostIt() {
        for (GroupId group : GROUPS) {
            Report a = ofThree("a", LAST, true);
            Report b = ofThree("b", LAST, true);
            assertThat(Takeover.shouldStand(group, a, List.of(b)))
                    .isNotEqualTo(Takeover.shouldStand(group, b, List.of(a)));
            assertThat(Takeover.shouldStand(group, a, List.of(ofThree("b", new Position(3, 69), true))))
                    .isTrue();
            assertThat(Takeover.shouldStand(group, a, List.of(ofThree("b", new Position(3, 71), true))))
                    .isFalse();
            assertThat(Takeover.shouldStand(group, a, List.of(ofThree("b", new Position(3, 69), false))))
                    .isFalse();
            assertThat(Takeover.shouldStand(group, a, List.of())).isFalse();
        }
    }

    private static Report ofThree(String node, Position last, boolean leaderLost) {
        List<ReplicaId> members =
                Hosts.ABC.stream().map(name -> new ReplicaId(name, 0)).toList();
        return new Report(
                new ReplicaId(node, 0),
                last.term(),
                last,
                members,
                0,
                last.index(),
                false,
                false,
                0,
                leaderLost,
                null,
                Map.of(),
                null,
                false,
                null);
    }

    @Test
    void nobodyWaitsForATombstone() {
        assertThat(groupsWhereFirst(Follower.READY.on("a").asTombstone(), Follower.LOADING.on("b")))
                .isEmpty();
    }

    @Test
    void aRefusedPreVoteIsAskedAgainOnlyWhileThePeerMayRelentAndWouldYield() {
        var request = RequestVoteRequestProto.newBuilder()
                .setPreVote(true)
                .setCandidateTerm(3)
                .setCandidateLastEntry(LAST.toTermIndex().toProto())
                .build();
        assertThat(Elections.mayRelent(request, reply(false, 3, LAST), 1_000)).isTrue();
        assertThat(Elections.mayRelent(request, reply(false, 3, new Position(3, 69)), 1_000))
                .isTrue();

        assertThat(Elections.mayRelent(request, reply(true, 3, LAST), 1_000)).isFalse();
        assertThat(Elections.mayRelent(request, reply(false, 4, LAST), 1_000)).isFalse();
        assertThat(Elections.mayRelent(request, reply(false, 3, new Position(3, 71)), 1_000))
                .isFalse();
        assertThat(Elections.mayRelent(request, reply(false, 3, LAST), RatisSettings.RIVAL_PATIENCE_MS))
                .isFalse();
        assertThat(Elections.mayRelent(request.toBuilder().setPreVote(false).build(), reply(false, 3, LAST), 1_000))
                .isFalse();
    }

    private static RequestVoteReplyProto reply(boolean granted, long term, Position last) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(granted))
                .setTerm(term)
                .setLastEntry(last.toTermIndex().toProto())
                .build();
    }

    private static void assertStandsBefore(Follower first, Follower second) {
        assertThat(groupsWhereFirst(first.on("a"), second.on("b")))
                .as("%s before %s", first, second)
                .isEqualTo(GROUPS);
        assertThat(groupsWhereFirst(second.on("b"), first.on("a")))
                .as("%s before %s", second, first)
                .isEmpty();
    }

    private static List<GroupId> groupsWhereFirst(Report peer, Report own) {
        return GROUPS.stream()
                .filter(group -> Elections.goesFirst(group, peer, own))
                .toList();
    }
}
