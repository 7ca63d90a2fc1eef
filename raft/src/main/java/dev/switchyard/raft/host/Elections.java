package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.gate.Gate;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The calls that Ratis makes itself, which are those of elections. {@link Appender} sends all else. */
record Elections(RpcType type, RatisReplica replica) implements RaftServerRpc {
    private static final int LOOK_EVERY_MS = 40;

    /** The gate's answer to a request for a vote, in either direction; null if Raft's own rules may decide. */
    static @Nullable RequestVoteReplyProto refusal(Gate gate, RequestVoteRequestProto request) {
        // A pre-vote names the candidate's current term, not the one that it would stand in.
        long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        if (gate.admitsCandidate(term, Position.of(TermIndex.valueOf(request.getCandidateLastEntry())))) {
            return null;
        }
        // The term lets a candidate from an old disk catch up with the terms that are used.
        return replyTo(request, gate.floorTerm(), false);
    }

    static RequestVoteReplyProto replyTo(RequestVoteRequestProto request, long term, boolean granted) {
        RaftRpcRequestProto header = request.getServerRequest();
        return RequestVoteReplyProto.newBuilder()
                .setTerm(term)
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setSuccess(granted)
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId()))
                .build();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote()) {
            waitWhile(() -> !replica.mayStand()
                    || replica.running().inbound().excusesLeader()
                    || awaitsAssigned(replica.running(), List.of()));
        }
        RequestVoteReplyProto refusal = refusal(replica.gate(), request);
        if (refusal != null) {
            return refusal;
        }
        if (request.getPreVote()) {
            List<Report> reports = awaitSignOfLife(request.getServerRequest());
            waitWhile(() -> replica.running().inbound().excusesLeader()
                    || reports.stream().anyMatch(this::yieldsTo));
        }
        if (!request.getPreVote()) {
            waitWhile(replica.running().inbound().strangers()::isUnderWay);
            replica.promises().noteTerm(request.getCandidateTerm());
        }
        RequestVoteReplyProto reply = askForVote(request);
        while (mayRelent(request, reply, replica.running().inbound().silentMs())) {
            awaitBriefly(new CompletableFuture<>());
            reply = askForVote(request);
        }
        // A removed replica ends through its tombstone, not on one peer's word. And Ratis would discard the vote of an
        // empty log, which the gate has made safe, and which the only replica with data may need.
        return reply.toBuilder().setShouldShutdown(false).clearLastEntry().build();
    }

    private RequestVoteReplyProto askForVote(RequestVoteRequestProto request) throws IOException {
        Bytes sent = Wire.encode(replica.running().inbound().strangers().introduce(request));
        RaftRpcRequestProto header = request.getServerRequest();
        return Wire.decode(RequestVoteReplyProto.parser(), await(header, call(header, Peers.VOTE, sent)));
    }

    /**
     * A follower that heard the lost leader a moment later refuses at first, and then leaves the election to this
     * candidate. Ratis would not ask it again for a whole round.
     */
    static boolean mayRelent(RequestVoteRequestProto request, RequestVoteReplyProto reply, long silentMs) {
        return request.getPreVote()
                && !reply.getServerReply().getSuccess()
                && reply.getTerm() == request.getCandidateTerm()
                && TermIndex.valueOf(reply.getLastEntry()).compareTo(TermIndex.valueOf(request.getCandidateLastEntry()))
                        <= 0
                && silentMs < RatisSettings.RIVAL_PATIENCE_MS;
    }

    /**
     * Granting a pre-vote restarts a follower's election timer. So a replica that can send but hears nothing would keep
     * the others from standing, if it asked without having heard from them.
     */
    private List<Report> awaitSignOfLife(RaftRpcRequestProto header) throws IOException {
        Bytes question = Json.encode(new Peers.Question(replica.group()));
        var reply = replica.host().peers().call(calleeOf(header).node(), Peers.REPORT, Peers.PROMPT, question);
        return Json.decode(await(header, reply), Peers.Reports.class).reports();
    }

    private boolean yieldsTo(Report peer) {
        Engine engine = replica.running();
        boolean patient = engine.inbound().silentMs()
                        < RatisSettings.RIVAL_PATIENCE_MS
                                + Math.min(
                                        LeaderSilence.MOST_MS,
                                        replica.host().hearing().slackMs())
                || (replica.awaitsFirstLeader() && peer.leaderLost());
        return patient && goesFirst(replica.group(), peer, engine.report());
    }

    /**
     * Two followers lose their leader at the same moment, and if both stood they would split the vote. With equal logs, the
     * one whose node is not loading gets a head start, then the assigned leader, then the one whose node leads least. Otherwise
     * a lot that both can draw decides.
     */
    static boolean goesFirst(GroupId group, Report peer, Report own) {
        return peer.replica() != null
                && peer.last().equals(own.last())
                && order(group).compare(peer, own) < 0;
    }

    static Comparator<Report> order(GroupId group) {
        return Comparator.comparing(Report::unprepared)
                .thenComparing(Report::busy)
                .thenComparing(report -> !isAssigned(group, report))
                .thenComparingInt(Report::led)
                .thenComparingLong(report -> lotOf(group, report));
    }

    /** Nodes that start together are ready a moment apart, and the first two would share all groups between them. */
    static boolean awaitsAssigned(Engine engine, List<Report> reports) {
        GroupId group = engine.replica().group();
        return engine.inbound().hasJustStarted()
                && !isAssigned(group, engine.report())
                && reports.stream().noneMatch(peer -> isAssigned(group, peer) && peer.leaderLost());
    }

    /** Each group has a different member as its assigned leader, which spreads the first leaders over the nodes. */
    static boolean isAssigned(GroupId group, Report report) {
        List<ReplicaId> members = report.members();
        return !members.isEmpty()
                && members.get(Math.floorMod(group.value(), members.size())).equals(report.replica());
    }

    private static long lotOf(GroupId group, Report report) {
        return new SplittableRandom(((long) group.value() << 32)
                        + String.valueOf(report.replica()).hashCode())
                .nextLong();
    }

    private static ReplicaId calleeOf(RaftRpcRequestProto header) {
        return ReplicaId.parse(header.getReplyId().toStringUtf8());
    }

    /** Ratis interrupts this at the end of its round. Failing instead would make it start twice as many threads. */
    private void waitWhile(BooleanSupplier yielding) throws IOException {
        CompletableFuture<Void> never = new CompletableFuture<>();
        while (yielding.getAsBoolean()) {
            awaitBriefly(never);
        }
    }

    private CompletableFuture<Bytes> call(RaftRpcRequestProto header, int method, Bytes request) {
        return replica.fence().call(replica.running(), calleeOf(header), method, Peers.PROMPT, request);
    }

    private Bytes await(RaftRpcRequestProto header, CompletableFuture<Bytes> reply) throws IOException {
        while (!reply.isDone()) {
            awaitBriefly(reply);
        }
        return IOUtils.getFromFuture(reply, () -> calleeOf(header));
    }

    /**
     * A candidate that grants a rival's vote answers only once its own round has ended, and Ratis ends a round early only
     * when one of its calls returns. So no call may go on waiting, least of all for a frozen leader.
     */
    private void awaitBriefly(CompletableFuture<?> future) throws IOException {
        try {
            future.get(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the round is over", e);
        } catch (ExecutionException | TimeoutException pendingOrFailed) {
            if (replica.isFollower()) {
                throw new IOException("this replica no longer stands", pendingOrFailed);
            }
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        var reply = call(header, Peers.STAND, Wire.encode(request));
        return Wire.decode(
                StartLeaderElectionReplyProto.parser(), IOUtils.getFromFuture(reply, () -> calleeOf(header)));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Appender sends entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("followers pull snapshots");
    }

    @Override
    public RpcType getRpcType() {
        return type;
    }

    @Override
    public @Nullable InetSocketAddress getInetSocketAddress() {
        return null;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
