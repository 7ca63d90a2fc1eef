package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Wire;
import dev.switchyard.raft.store.Bookmarks;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Ratis's view of a replica's state machine. */
final class RatisMachine extends BaseStateMachine {
    private static final CompletableFuture<Message> APPLIED = CompletableFuture.completedFuture(Message.EMPTY);

    private static final int READ_AHEAD_BYTES = Replica.GATHERED_BYTES / 2;
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final RatisReplica replica;
    private final MachineDriver driver;
    private final Snapshots snapshots;
    private final Position start;
    /** The configurations since the snapshot at the start, by index: a trim point may lie before the newest. */
    private final NavigableMap<Long, LogEntryProto> configurations = new java.util.concurrent.ConcurrentSkipListMap<>();

    private volatile long readableIndex;
    private volatile boolean stopping;

    /** What the applier has read from the disk and not yet applied. */
    private final Deque<LogEntryProto> readAhead = new ArrayDeque<>();

    record Proposal(Bytes entry, Bytes hint) implements Message {
        @Override
        public ByteString getContent() {
            return Wire.wrap(entry);
        }
    }

    RatisMachine(RatisReplica replica, MachineDriver driver, Snapshots snapshots, StoredLog stored) {
        this.replica = replica;
        this.driver = driver;
        this.snapshots = snapshots;
        Bookmarks.Bookmark from = stored.start();
        start = from == null ? Position.START : from.last();
        readableIndex = start.index();
        if (from != null) {
            setLastAppliedTermIndex(start.toTermIndex());
        }
        stored.passed().forEach(mark -> configurations.put(mark.configuration().getIndex(), mark.configuration()));
    }

    /** The last index that has been, or is being, applied. */
    long readableIndex() {
        return readableIndex;
    }

    /** The configuration in force at a bookmark, or at an index that this run has applied. */
    LogEntryProto configurationAt(long index) {
        return Objects.requireNonNull(configurations.floorEntry(index)).getValue();
    }

    /** Where Ratis takes its snapshot to end. */
    long snapshotIndex() {
        return Math.max(snapshots.last().index(), start.index());
    }

    /** The next committed entry. Ratis's applier cannot stop short of its commit index, so it is given blanks to stop. */
    LogEntryProto entryToApply(Engine engine, long index) {
        while (!stopping && readAhead.isEmpty()) {
            try {
                readAhead.addAll(engine.entries(index, engine.log().getLastCommittedIndex(), READ_AHEAD_BYTES));
            } catch (IOException e) {
                // The log holds what is committed, so a file that lacks it is damaged.
                if (DamageException.isDamage(e) || e instanceof Engine.TrimmedException) {
                    stopApplying();
                    replica.repair(engine, String.valueOf(e.getMessage()));
                } else {
                    LockSupport.parkNanos(RETRY_NS);
                }
            }
        }
        return stopping ? LogProtoUtils.toLogEntryProto(0, 0, index) : readAhead.remove();
    }

    /** As {@link #entryToApply}, but null unless that is in memory. */
    @Nullable
    LogEntryProto cachedEntryToApply(RatisLog log, long index) {
        if (readAhead.isEmpty() && !stopping) {
            readAhead.addAll(log.cached(index, index, READ_AHEAD_BYTES));
        }
        return stopping ? null : readAhead.poll();
    }

    /** Ratis applies all that is committed before it closes, which nobody needs. */
    void stopApplying() {
        stopping = true;
    }

    @Override
    public TransactionContext startTransaction(RaftClientRequest request) {
        Proposal proposal = (Proposal) request.getMessage();
        var transaction = TransactionContext.newBuilder()
                .setStateMachine(this)
                .setClientRequest(request)
                .setLogData(proposal.getContent());
        if (!proposal.hint.isEmpty()) {
            transaction.setStateMachineData(Wire.wrap(proposal.hint));
        }
        return transaction.build();
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        if (!stopping) {
            readableIndex = entry.getIndex();
            driver.apply(entry.getIndex(), Wire.payloadOf(entry), Wire.hintOf(entry));
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        }
        return APPLIED;
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        if (!stopping) {
            readableIndex = index;
            super.notifyTermIndexUpdated(term, index);
        }
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        configurations.put(
                index,
                LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setConfigurationEntry(configuration)
                        .build());
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        Position snapshot = snapshots.last();
        Position last = snapshot.index() > start.index() ? snapshot : start;
        return last.index() < 0 ? null : new FileListSnapshotInfo(List.of(), last.toTermIndex());
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        replica.host().leaderChanged().run();
    }

    @Override
    public void notifyLeaderReady() {
        driver.updateLeading();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        // Called under Ratis's lock, while the machine may be blocked in an apply.
        replica.host().workers().execute(driver::updateLeading);
    }
}
