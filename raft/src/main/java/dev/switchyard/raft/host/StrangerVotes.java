package dev.switchyard.raft.host;

import dev.switchyard.raft.gate.Membership;
import dev.switchyard.raft.internals.RatisInternals;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Lets a replica that has missed a move vote for the newcomer. Raft requires that, and Ratis refuses every candidate outside
 * the voter's own configuration, so the two could never elect a leader without the third.
 *
 * <p>Ratis still decides and stores the vote: it gets the request in the voter's own name, which uses up that term's vote. It
 * would grant that name again, so each such request must begin a new term, one at a time, and the voter must not canvass meanwhile.
 */
final class StrangerVotes {
    /** In a request's call id, which votes do not use. */
    static final long ESTABLISHED = 1;

    private final Engine engine;
    private final AtomicBoolean underWay = new AtomicBoolean();

    StrangerVotes(Engine engine) {
        this.engine = engine;
    }

    /** The answer to any candidate. */
    RequestVoteReplyProto answer(RequestVoteRequestProto request) throws IOException {
        RatisInternals.startVoting(engine.division());
        if (!engine.isMember() && !engine.replica().gate().isCaughtUp() && isFromNewerStranger(request)) {
            return answerAtTheGate(request);
        }
        RequestVoteReplyProto reply = askRatis(request);
        // The gate may have given that term's vote away meanwhile.
        RequestVoteReplyProto refusal = reply.getServerReply().getSuccess()
                ? Elections.refusal(engine.replica().gate(), request)
                : null;
        return refusal != null ? refusal : reply;
    }

    private RequestVoteReplyProto askRatis(RequestVoteRequestProto request) throws IOException {
        if (!isFromNewerStranger(request) || !underWay.compareAndSet(false, true)) {
            return engine.server().requestVote(request);
        }
        try {
            // After the flag is set: a candidacy of its own has either raised the term already, or will wait.
            boolean spendsNoVoteTwice = request.getPreVote() || request.getCandidateTerm() > engine.term();
            return spendsNoVoteTwice
                    ? answerInOwnName(request)
                    : engine.server().requestVote(request);
        } finally {
            underWay.set(false);
        }
    }

    /** While it is, this replica must not ask for votes. */
    boolean isUnderWay() {
        return underWay.get();
    }

    /** The request, marked if this replica {@link Membership#isEstablished}. A newcomer may be known to nobody. */
    RequestVoteRequestProto introduce(RequestVoteRequestProto request) {
        boolean established = Membership.of(engine.division().getRaftConf())
                .isEstablished(engine.replica().id());
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder().setCallId(established ? ESTABLISHED : 0))
                .build();
    }

    /** Only a longer log can hold a configuration that this replica lacks. One that was removed must not disturb the group. */
    private boolean isFromNewerStranger(RequestVoteRequestProto request) {
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        Position last = Position.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        // During a change, Ratis recognizes only the new side.
        return request.getServerRequest().getCallId() == ESTABLISHED
                && engine.division().getRaftConf().getCurrentPeers().stream()
                        .noneMatch(peer -> peer.getId().equals(candidate))
                && last.compareTo(engine.last()) > 0;
    }

    /**
     * Damage or a lost disk can leave a log that ends before this replica joined, and Ratis then refuses its own name too. So the
     * gate keeps the vote. A restart forgets it, which the gate makes as harmless as after the loss of a disk.
     */
    private RequestVoteReplyProto answerAtTheGate(RequestVoteRequestProto request) {
        long term = request.getCandidateTerm();
        Position last = Position.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        // The term and the log are read second. Whatever changes them later is refused as it is answered.
        boolean granted = request.getPreVote()
                ? !engine.inbound().hearsLeader()
                : engine.replica().gate().spendVote(term, last)
                        && term > engine.term()
                        && last.compareTo(engine.last()) >= 0;
        return Elections.replyTo(request, Math.max(term, engine.term()), granted);
    }

    private RequestVoteReplyProto answerInOwnName(RequestVoteRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        RequestVoteReplyProto reply = engine.server()
                .requestVote(request.toBuilder()
                        .setServerRequest(header.toBuilder().setRequestorId(header.getReplyId()))
                        .build());
        return reply.toBuilder()
                .setServerReply(reply.getServerReply().toBuilder().setRequestorId(header.getRequestorId()))
                .build();
    }
}
