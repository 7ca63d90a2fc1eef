package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.gate.Promises;
import dev.switchyard.raft.message.ReplicaId;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/**
 * What a follower would answer if its leader asked for its term now, with the incarnations that {@link Fence} would
 * check. A follower that is asked for a read sends it along, which saves the leader asking. See journal/quick-reads.md.
 *
 * @param leaderAtLeast the latest incarnation of the leader that the follower knows
 */
record Voucher(ReplicaId follower, long incarnation, long promisedTerm, String leader, long leaderAtLeast) {
    /** Null unless the replica follows another. */
    static @Nullable Voucher of(RatisReplica replica) {
        Promises promises = replica.promises();
        // Read before the engine, so that a run which has ended never speaks in the next one's incarnation.
        long incarnation = promises.actingAs();
        Engine engine = replica.serving();
        RaftPeerId followed = engine.division().getInfo().getLeaderId();
        if (followed == null || followed.equals(engine.server().getId())) {
            return null;
        }
        ReplicaId leader = ReplicaId.parse(followed.toString());
        long term = engine.inbound().promisedTerm();
        return promises.voteOut().shuns(leader)
                ? null
                : new Voucher(
                        replica.id(),
                        incarnation,
                        term,
                        leader.toString(),
                        promises.peers().of(leader));
    }

    boolean upholds(RatisReplica replica, long term) {
        return promisedTerm <= term
                && leader.equals(replica.id().toString())
                && leaderAtLeast <= replica.promises().actingAs()
                && replica.promises().peers().admits(follower, incarnation)
                && !replica.promises().voteOut().shuns(follower);
    }

    Bytes encode() {
        Encoder out = new Encoder(64).putString(follower.node()).putVarint(follower.since());
        return out.putFixed(incarnation)
                .putVarint(promisedTerm)
                .putString(leader)
                .putFixed(leaderAtLeast)
                .bytes();
    }

    static Voucher decode(Bytes bytes) {
        Decoder in = new Decoder(bytes);
        return new Voucher(
                new ReplicaId(in.getString(), in.getVarint()),
                in.getFixed(),
                in.getVarint(),
                in.getString(),
                in.getFixed());
    }
}
