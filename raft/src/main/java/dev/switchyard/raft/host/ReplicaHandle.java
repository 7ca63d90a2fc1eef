package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Wire;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the rest of the node sees of a {@link RatisReplica}. It outlives the replica's engines. */
final class ReplicaHandle implements Replica {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaHandle.class);

    private final RatisReplica replica;
    private CompletableFuture<Void> move = CompletableFuture.completedFuture(null);
    private Set<String> moveTarget = Set.of();

    ReplicaHandle(RatisReplica replica) {
        this.replica = replica;
    }

    @Override
    public CompletableFuture<Void> append(Bytes entry, Bytes hint) {
        if (entry.length() > MAX_ENTRY_BYTES) {
            // Ratis would answer by stepping down. Callers take this for a doubt and try again, so it is logged here.
            LOG.error("{} cannot log an entry of {} bytes", replica.group(), entry.length());
            return CompletableFuture.failedFuture(new IllegalArgumentException(
                    "an entry of " + entry.length() + " bytes is over the limit of " + MAX_ENTRY_BYTES));
        }
        return HostContext.attempt(() -> leader().append(entry, hint.length() > MAX_HINT_BYTES ? Bytes.EMPTY : hint));
    }

    @Override
    public List<Entry> read(long fromIndex, int maxBytes) throws IOException {
        List<Entry> found = new ArrayList<>();
        try {
            Engine engine = replica.running();
            long last = engine.machine().readableIndex();
            long next = Math.max(0, fromIndex);
            while (next <= last && found.isEmpty()) {
                for (LogEntryProto entry : engine.entries(next, last, maxBytes)) {
                    if (entry.hasStateMachineLogEntry()) {
                        found.add(new Entry(entry.getIndex(), Wire.payloadOf(entry)));
                    }
                    next++;
                }
            }
        } catch (RpcException | IllegalArgumentException | IllegalStateException stopped) {
            throw new IOException(replica.group() + " is closed", stopped);
        }
        return found;
    }

    @Override
    public boolean hasMemberBehind() {
        return replica.hasMemberBehind();
    }

    @Override
    public boolean followersLackRoom() {
        return replica.followersLackRoom();
    }

    @Override
    public CompletableFuture<Void> confirmLeading() {
        return HostContext.attempt(() -> QuorumCheck.run(leader()));
    }

    @Override
    public Bytes vouch() {
        return QuorumCheck.vouch(replica);
    }

    @Override
    public boolean isConfirmedBy(Bytes voucher) {
        return QuorumCheck.isPassedWith(voucher, replica);
    }

    @Override
    public CompletableFuture<Void> trim(long index, SnapshotWriter writer) {
        return HostContext.attempt(() -> replica.keeper().trim(index, writer));
    }

    @Override
    public CompletableFuture<Void> shrinkSnapshot(long index, SnapshotWriter writer) {
        return HostContext.attempt(() -> replica.keeper().shrink(index, writer));
    }

    @Override
    public CompletableFuture<Void> bookmark(long index, Bytes state, Set<Long> wanted) {
        return replica.host().runInBackground(() -> replica.keeper().bookmark(index, state, wanted));
    }

    @Override
    public void keepTrimmedFor(Duration lag) {
        replica.keeper().purgeLag.set(lag);
    }

    @Override
    public void damaged(String why) {
        replica.damaged(why);
    }

    @Override
    public void syncBookmark(long index) throws IOException {
        replica.running().stored().bookmarks().sync(index);
    }

    @Override
    public synchronized CompletableFuture<Void> moveTo(List<String> nodes) {
        Set<String> target = Set.copyOf(nodes);
        if (target.size() != 3 || nodes.size() != 3) {
            return CompletableFuture.failedFuture(
                    new IllegalArgumentException("a group needs three different nodes, not " + nodes));
        }
        if (move.isDone()) {
            moveTarget = target;
            move = replica.host().runInBackground(() -> new Mover(leader(), List.copyOf(target)).run());
        }
        return moveTarget.equals(target)
                ? move.copy()
                : CompletableFuture.failedFuture(
                        new RpcException(Kind.FAILED, replica.group() + " is still moving to " + moveTarget));
    }

    @Override
    public CompletableFuture<Void> handOver(String node) {
        return replica.host().runInBackground(() -> {
            Engine engine = leader();
            if (!node.equals(replica.host().node())) {
                replica.handOverDrained(engine, answeringFollower(engine, node));
            }
        });
    }

    /** Appends fail while a handover waits, so it must not wait for a dead replica, nor for one behind a slow link. */
    private ReplicaId answeringFollower(Engine engine, String node) {
        boolean allLate = engine.appenders().stream().allMatch(Appender::isLate);
        return engine.appenders().stream()
                .filter(appender -> appender.isAnswering() && (allLate || !appender.isLate()))
                .map(Appender::followerId)
                .filter(id -> id.node().equals(node))
                .findFirst()
                .orElseThrow(
                        () -> new RpcException(Kind.FAILED, node + " has no answering replica of " + replica.group()));
    }

    @Override
    public void declareCurrent() {
        replica.promises().voteOut().abandon();
        if (!replica.gate().isCaughtUp()) {
            LOG.warn("The disk of {} is declared current; if it is not, accepted data may be lost", replica.group());
            replica.gate().declareCurrent();
            var unused = replica.host().runInBackground(replica.commitMark()::clear);
        }
    }

    @Override
    public ReplicaStatus status() {
        return replica.status();
    }

    private Engine leader() {
        if (replica.leadingTerm() == 0) {
            throw new RpcException(Kind.NOT_LEADER, replica.host().node() + " does not lead " + replica.group());
        }
        return replica.running();
    }
}
