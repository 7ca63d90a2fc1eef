package dev.switchyard.raft;

import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.raftlog.RaftLog;

/** What leaders and candidates ask of one running replica. Nothing here reaches Ratis without passing the gate. */
final class Inbound {
    private final Engine engine;
    private final Gate gate;
    private final Executor workers;
    /** Ratis compares a request with the log under its lock, but appends outside it. */
    private final ReentrantLock appending = new ReentrantLock();

    private CompletableFuture<?> lastEntries = CompletableFuture.completedFuture(null);
    private volatile long heardNs = System.nanoTime() - TimeUnit.HOURS.toNanos(1);
    private volatile long leaderCommit = RaftLog.INVALID_LOG_INDEX;
    private volatile boolean heir;
    private volatile long givenUpAtNs;

    Inbound(Engine engine) {
        this.engine = engine;
        gate = engine.replica().gate();
        workers = engine.replica().host().workers();
    }

    CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) {
        requireOpenGate();
        if (!gate.admitsLeader(request.getLeaderTerm())) {
            return CompletableFuture.completedFuture(AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                    .setTerm(gate.floorTerm())
                    .build());
        }
        DivisionInfo info = engine.division().getInfo();
        // A vote or a change of term syncs a file, which a network thread must not wait for.
        boolean settled =
                info.isFollower() && info.getCurrentTerm() == request.getLeaderTerm() && info.getLeaderId() != null;
        if (settled && appending.tryLock()) {
            try {
                return appendLocked(request);
            } finally {
                appending.unlock();
            }
        }
        return CompletableFuture.supplyAsync(() -> lockAndAppend(request), workers)
                .thenCompose(reply -> reply);
    }

    private CompletableFuture<AppendEntriesReplyProto> lockAndAppend(AppendEntriesRequestProto request) {
        appending.lock();
        try {
            return appendLocked(request);
        } finally {
            appending.unlock();
        }
    }

    private CompletableFuture<AppendEntriesReplyProto> appendLocked(AppendEntriesRequestProto request) {
        boolean hasEntries = request.getEntriesCount() > 0;
        if (hasEntries && !lastEntries.isDone()) {
            throw new RpcException(Kind.FAILED, "earlier entries are still being written");
        }
        // Until a cut in the log is on disk, the flush index speaks of entries that are gone.
        var checked = hasEntries || lastEntries.isDone()
                ? request
                : request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
        var reply = HostContext.attempt(() -> engine.server().appendEntriesAsync(checked));
        if (hasEntries) {
            lastEntries = reply;
        }
        return reply.thenApply(answer -> noted(request, answer));
    }

    private AppendEntriesReplyProto noted(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        boolean matched = reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
        // Ratis acknowledges at once an entry that it already has, even if that one is still waiting for its sync.
        if (matched && reply.getMatchIndex() > engine.division().getRaftLog().getFlushIndex()) {
            throw new RpcException(Kind.FAILED, "the entries are not on disk yet");
        }
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            engine.replica().promises().noteTerm(request.getLeaderTerm());
            if (matched && request.getEntriesCount() > 0) {
                engine.replica().promises().noteLog(engine);
            }
            heardNs = System.nanoTime();
            engine.laggards().hear(request);
            leaderCommit = request.hasPreviousLog() ? request.getLeaderCommit() : RaftLog.INVALID_LOG_INDEX;
        }
        return reply;
    }

    CompletableFuture<RequestVoteReplyProto> vote(RequestVoteRequestProto request) {
        return engine.replica().host().inBackground(() -> {
            RequestVoteReplyProto refusal = Elections.refusal(gate, request);
            RequestVoteReplyProto reply =
                    refusal != null ? refusal : engine.server().requestVote(request);
            engine.replica().promises().noteTerm(engine.division().getInfo().getCurrentTerm());
            return reply;
        });
    }

    CompletableFuture<StartLeaderElectionReplyProto> stand(StartLeaderElectionRequestProto request) {
        requireOpenGate();
        return engine.replica().host().inBackground(() -> engine.server().startLeaderElection(request));
    }

    private void requireOpenGate() {
        if (!gate.isOpen()) {
            throw new RpcException(Kind.UNREACHABLE, "waiting at the rejoin gate for " + gate.waitingFor());
        }
    }

    /** Whether the calling thread is handing a request to Ratis. */
    boolean isAppending() {
        return appending.isHeldByCurrentThread();
    }

    void giveUpLeader() {
        givenUpAtNs = heardNs;
    }

    boolean hasGivenUpLeader() {
        return givenUpAtNs == heardNs;
    }

    boolean hearsLeader() {
        return silentMs() < RatisSettings.QUORUM_SILENCE_MS;
    }

    /** Rivals that read different values could each yield to the other, so it is fixed well before either stands. */
    void setHeir(boolean named) {
        if (silentMs() < RatisSettings.ELECTION_MIN_MS / 2) {
            heir = named;
        }
    }

    boolean isHeir() {
        return heir;
    }

    long silentMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNs);
    }

    /** Changes whenever a leader is heard. */
    long heardNs() {
        return heardNs;
    }

    /** The commit index in the leader's last request, or -1. */
    long leaderCommit() {
        return leaderCommit;
    }
}
