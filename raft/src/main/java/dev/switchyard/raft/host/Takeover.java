package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.message.Wire;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;

/**
 * Replaces a lost leader sooner than Ratis's timer would, which takes one to two timeouts. A follower that has given its
 * leader up asks the others, as in a pre-vote. Once a majority has given it up, the best of them stands as it would in a
 * handover. The first leader after a start is found in the same way. If anything here fails, the timer still runs.
 */
final class Takeover {
    private static final int ASK_EVERY_MS = 25;
    private static final int MOST_ROUNDS = 60;

    private final Engine engine;
    private final RatisReplica replica;
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile long termAtLastRound = -1;

    Takeover(Engine engine) {
        this.engine = engine;
        replica = engine.replica();
    }

    /** The leader counts as lost until it is heard again. */
    void giveUpLeader() {
        engine.inbound().giveUpLeader();
        if (asking.compareAndSet(false, true)) {
            ask(MOST_ROUNDS);
        }
    }

    private void ask(int roundsLeft) {
        DivisionInfo info = engine.division().getInfo();
        RaftPeerId leader = info.getLeaderId();
        // A replica that has voted since, or has stepped down, knows no leader.
        if (roundsLeft == 0 || leader == null || !info.isFollower() || !mayStand()) {
            asking.set(false);
            return;
        }
        List<ReplicaId> others = engine.members().stream()
                .filter(id -> !id.equals(replica.id()) && !id.equals(ReplicaId.of(leader)))
                .toList();
        replica.host()
                .peers()
                .reports(replica.group(), ReplicaId.nodesOf(others))
                .thenCompose(reports -> replica.host().runInBackground(() -> {
                    if (mayStand() && shouldStand(replica.group(), engine.report(), reports)) {
                        engine.server().startLeaderElection(inPlaceOf(ReplicaId.of(leader)));
                    }
                }))
                .whenComplete((done, failure) -> replica.host()
                        .timer()
                        .schedule(() -> ask(roundsLeft - 1), ASK_EVERY_MS, TimeUnit.MILLISECONDS));
    }

    /** For a replica that has yet to hear a leader, and so has not been asking in its place. */
    void standIfNobodyLeads(Report own, List<Report> reports) {
        boolean leaderless = own.leaderLost()
                && reports.stream().allMatch(peer -> peer.replica() == null || peer.leaderLost())
                && !engine.inbound().wasEverLed();
        // In a term that has only just begun, a candidate may be about to win, and standing would depose it.
        boolean termIsNew = termAtLastRound >= 0 && termAtLastRound != own.term();
        termAtLastRound = own.term();
        if (leaderless
                && !termIsNew
                && !Elections.awaitsAssigned(engine, reports)
                && shouldStand(replica.group(), own, reports)) {
            replica.host().runInBackground(() -> {
                DivisionInfo info = engine.division().getInfo();
                if (mayStand() && info.isFollower() && engine.term() == own.term()) {
                    engine.server().startLeaderElection(inPlaceOf(replica.id()));
                }
            });
        }
    }

    private boolean mayStand() {
        return replica.runs(engine)
                && engine.inbound().hasGivenUpLeader()
                && replica.gate().isCaughtUp()
                && engine.isMember();
    }

    static boolean shouldStand(GroupId group, Report own, List<Report> reports) {
        List<Report> agreeing = reports.stream()
                .filter(peer -> peer.replica() != null && own.members().contains(peer.replica()))
                .filter(peer -> peer.leaderLost() && peer.term() == own.term())
                .toList();
        return 2 * (agreeing.size() + 1) > own.members().size()
                && agreeing.stream()
                        .noneMatch(
                                peer -> peer.last().compareTo(own.last()) > 0 || Elections.goesFirst(group, peer, own));
    }

    /** Ratis refuses it if the term or the leader has changed meanwhile. */
    private StartLeaderElectionRequestProto inPlaceOf(ReplicaId leader) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(Wire.header(replica.group(), leader, replica.id()))
                .setLeaderLastEntry(engine.last().toTermIndex().toProto())
                .build();
    }
}
