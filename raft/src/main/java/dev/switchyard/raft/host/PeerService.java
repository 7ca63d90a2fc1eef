package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.message.AppendReply;
import dev.switchyard.raft.message.AppendRequest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Wire;
import dev.switchyard.raft.store.LogRemains;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;

/** Routes the calls of other hosts to this host's replicas. */
record PeerService(HostContext context, RatisHost host) {
    private static final int LEADER_WAIT_ROUNDS = 50;
    private static final int READ_BYTES = 2 << 20;

    void registerWith(RpcRegistry port) {
        port.register(Peers.APPEND, body -> append(Fence.Call.decode(body)));
        port.register(Peers.TERM, body -> term(Fence.Call.decode(body)));
        port.register(Peers.PING, body -> CompletableFuture.completedFuture(Bytes.EMPTY));
        port.register(Peers.HOLD, body -> Lifelines.serve(context));
        port.register(Peers.VOTE, body -> {
            Fence.Call call = Fence.Call.decode(body);
            var request = Wire.decode(RequestVoteRequestProto.parser(), call.body());
            return serve(
                    request.getServerRequest(),
                    call,
                    inbound -> inbound.vote(request).thenApply(Wire::encode));
        });
        port.register(Peers.STAND, body -> {
            Fence.Call call = Fence.Call.decode(body);
            var request = Wire.decode(StartLeaderElectionRequestProto.parser(), call.body());
            return serve(
                    request.getServerRequest(),
                    call,
                    inbound -> inbound.stand(request).thenApply(Wire::encode));
        });
        port.register(Peers.REPORT, body -> report(Json.decode(body, Peers.Question.class)));
        port.register(
                Peers.INVITE,
                body -> context.inBackground(() -> {
                    Peers.Invite invite = Json.decode(body, Peers.Invite.class);
                    if (!invite.id().node().equals(context.node())) {
                        throw new RpcException(
                                Kind.FAILED, "the address of " + invite.id().node() + " leads to " + context.node());
                    }
                    host.accept(invite);
                    return Bytes.EMPTY;
                }));
        port.register(Peers.OFFER_SNAPSHOT, body -> {
            var offer = Json.decode(body, Peers.SnapshotOffer.class);
            replica(offer.group(), offer.to()).fetcher().offer(offer);
            return CompletableFuture.completedFuture(Bytes.EMPTY);
        });
        port.register(Peers.SOUND_SNAPSHOT, body -> {
            GroupId group = Json.decode(body, Peers.Question.class).group();
            return CompletableFuture.completedFuture(
                    Json.encode(replica(group).keeper().sound()));
        });
        port.register(Peers.ANY_SNAPSHOT, body -> {
            GroupId group = Json.decode(body, Peers.Question.class).group();
            return CompletableFuture.completedFuture(Json.encode(
                    new Peers.SoundSnapshot(replica(group).serving().snapshots().latest())));
        });
        port.register(
                Peers.READ_SNAPSHOT,
                body -> context.inBackground(() -> {
                    var request = Json.decode(body, Peers.SnapshotRead.class);
                    return replica(request.group()).keeper().read(request);
                }));
        port.register(
                Peers.READ_ENTRIES,
                body -> context.inBackground(() -> read(Json.decode(body, Peers.EntriesRead.class))));
        port.register(
                Peers.REMAINS, body -> context.inBackground(() -> remains(Json.decode(body, Peers.RemainsRead.class))));
        port.register(Peers.MOVE, body -> context.inBackground(() -> finishMove(Json.decode(body, Peers.Move.class))));
    }

    private CompletableFuture<Bytes> report(Peers.Question question) {
        // The replica that answers must be the one that has noted the asker.
        RatisReplica replica = host.replica(question.group());
        if (replica != null && question.asker() != null) {
            replica.askedBy(question.asker());
        } else if (question.asker() != null) {
            host.noteAskedFor(question.group());
        }
        CompletableFuture<Void> noted = replica == null
                ? CompletableFuture.completedFuture(null)
                : replica.fence().hear(question);
        return noted.thenApply(done -> Json.encode(new Peers.Reports(
                host.reports(question.group(), replica),
                replica == null ? null : replica.rollCall().withdrawal())));
    }

    private CompletableFuture<Bytes> term(Fence.Call call) {
        Decoder in = new Decoder(call.body());
        RatisReplica replica =
                replica(new GroupId((int) in.getSigned()), new ReplicaId(in.getString(), in.getVarint()));
        return replica.fence()
                .serve(
                        ReplicaId.parse(in.getString()),
                        call,
                        inbound -> CompletableFuture.completedFuture(new Encoder(10)
                                .putVarint(inbound.promisedTerm())
                                .bytes()));
    }

    private CompletableFuture<Bytes> append(Fence.Call call) {
        AppendRequest request = AppendRequest.decode(call.body());
        RatisReplica replica = host.replica(request.group());
        boolean unknown =
                replica == null || !replica.gate().isOpen() || !replica.id().equals(request.follower());
        if (unknown && !request.initializing()) {
            // A leader counts this node as a member, so a lost or outdated disk learns of the group from it.
            host.rejoin(request.group(), List.of(request.leader().node()));
        }
        return replica(request.group(), request.follower())
                .fence()
                .serve(
                        request.leader(),
                        call,
                        inbound -> inbound.append(request).thenApply(AppendReply::encode));
    }

    /** At least one entry, and only committed ones. */
    private Bytes read(Peers.EntriesRead request) throws IOException {
        Engine engine = replica(request.group()).serving();
        long last = Math.min(request.to(), engine.machine().readableIndex());
        if (request.from() > last) {
            throw new RpcException(Kind.FAILED, context.node() + " has not applied entry " + request.from());
        }
        return encode(engine.entries(request.from(), last, READ_BYTES));
    }

    /** The caller takes a plain failure for that of a release without this call, and would go on without these files. */
    private Bytes remains(Peers.RemainsRead request) {
        LogRemains remains = replica(request.group()).remains();
        Long term = request.term();
        try {
            return term == null
                    ? Json.encode(new Peers.Remains(remains.stretches(request.from())))
                    : encode(remains.read(new Position(term, request.from()), request.to(), READ_BYTES));
        } catch (IOException e) {
            throw new RpcException(Kind.UNREACHABLE, "its files cannot be read: " + e);
        }
    }

    private static Bytes encode(List<LogEntryProto> entries) {
        Encoder reply = new Encoder();
        for (Bytes part : AppendRequest.encodeEntries(new Encoder(), entries)) {
            reply.putRaw(part);
        }
        return reply.bytes();
    }

    /** The sender has just handed leadership over, and this replica needs a moment to commit its first entry. */
    private Bytes finishMove(Peers.Move move) throws InterruptedException {
        RatisReplica replica = replica(move.group());
        for (int round = 0; round < LEADER_WAIT_ROUNDS && replica.leadingTerm() == 0; round++) {
            Thread.sleep(RatisSettings.TICK_MS / 2);
        }
        replica.handle().moveTo(move.nodes()).join();
        return Bytes.EMPTY;
    }

    private CompletableFuture<Bytes> serve(
            RaftRpcRequestProto header, Fence.Call call, Function<Inbound, CompletableFuture<Bytes>> handler) {
        return replica(Wire.groupOf(header), ReplicaId.parse(header.getReplyId().toStringUtf8()))
                .fence()
                .serve(ReplicaId.parse(header.getRequestorId().toStringUtf8()), call, handler);
    }

    private RatisReplica replica(GroupId group, ReplicaId id) {
        RatisReplica replica = replica(group);
        if (!replica.id().equals(id)) {
            throw new RpcException(Kind.UNREACHABLE, context.node() + " holds " + replica.id() + ", not " + id);
        }
        return replica;
    }

    private RatisReplica replica(GroupId group) {
        RatisReplica replica = host.replica(group);
        if (replica == null) {
            throw new RpcException(Kind.UNREACHABLE, context.node() + " has no replica of " + group);
        }
        return replica;
    }
}
