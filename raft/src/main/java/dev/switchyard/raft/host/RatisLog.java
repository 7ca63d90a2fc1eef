package dev.switchyard.raft.host;

import dev.switchyard.raft.internals.ApplierSignal;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.store.EntryCache;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.LogIndex;
import dev.switchyard.raft.store.LogWriter;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's view of a replica's log. Its own log has the same files, but fills the page cache and the heap with entries that
 * nobody reads again, sums them in Java, and makes an entry wait while it starts a new file.
 */
final class RatisLog extends RaftLogBase {
    /** Stored copies must leave the disk within two minutes, also where few events come. */
    private static final Duration LONGEST_INBOX_FILE = Duration.ofSeconds(30);

    /** The collector copies every entry that is still held, while acks wait. So a busy log lets go of them this often. */
    private static final long RELEASE_EVERY_BYTES = 1 << 20;

    private final Engine engine;
    private final RaftServer.Division division;
    private final LogFolder folder;
    private final LogWriter writer;

    /** Guards the index, the cache and the count of cuts. */
    private final Object lock = new Object();

    private final LogIndex index;
    private final EntryCache cache;
    private long cuts;
    /** Ratis makes one change at a time. */
    private long unreleasedBytes;

    private final Object voting = new Object();
    private boolean ended;

    private volatile long syncedIndex;
    private volatile long commitIndex;
    private volatile @Nullable Throwable writeFailure;

    RatisLog(Engine engine, RaftServer.Division division, RaftProperties properties) {
        super(division.getMemberId(), engine.machine()::snapshotIndex, properties);
        this.engine = engine;
        this.division = division;
        folder = engine.stored().recent();
        index = engine.stored().index();
        RatisReplica replica = engine.replica();
        long heapBytes =
                RatisSettings.heapBytesForOneLog(replica.host().config().expectedReplicas());
        cache = new EntryCache(heapBytes);
        writer = new LogWriter(
                        "raft-log-" + replica.group(),
                        folder,
                        Math.min(LogFile.MAX_SEGMENT_BYTES, heapBytes / 2),
                        replica.writes(),
                        failure -> {
                            writeFailure = failure;
                            replica.failRun("The log of " + replica.group() + " cannot be written", failure);
                        })
                .withZerosAheadWhile(replica.host().config().zerosAhead());
        commitIndex = getSnapshotIndex();
        Position last = index.last();
        syncedIndex = last == null ? getSnapshotIndex() : last.index();
        if (replica.group().isInbox()) {
            writer.rollAfter(LONGEST_INBOX_FILE);
        }
    }

    @Override
    protected void openImpl(long lastIndexInSnapshot, Consumer<LogEntryProto> configurations) {
        index.configurations().forEach(configurations);
    }

    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, @Nullable TransactionContext unused) {
        synchronized (lock) {
            checkLogState();
            validateLogEntry(entry);
            index.add(entry);
            cache.add(entry);
        }
        unreleasedBytes += entry.getSerializedSize();
        if (unreleasedBytes >= RELEASE_EVERY_BYTES) {
            unreleasedBytes = 0;
            forgetApplied(INVALID_LOG_INDEX);
            engine.applier().deliver();
        }
        return whenSynced(writer.append(entry), entry.getIndex());
    }

    /** A follower's. It skips what it holds, and cuts its log where the leader's differs. */
    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
        List<CompletableFuture<Long>> synced = new ArrayList<>();
        for (LogEntryProto entry : entries) {
            Position held = positionOf(entry.getIndex());
            if (held != null && held.term() != entry.getTerm()) {
                synced.add(truncateImpl(entry.getIndex()));
            }
            if (held == null || held.term() != entry.getTerm()) {
                synced.add(appendEntryImpl(entry, null));
            }
        }
        return synced;
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long from) {
        synchronized (lock) {
            checkLogState();
            index.dropFrom(from);
            cache.dropFrom(from);
            setSynced(Math.min(syncedIndex, from - 1));
            cuts++;
        }
        return whenSynced(writer.cutFrom(from), from - 1);
    }

    /** Ratis makes one change at a time, so no cut comes between a change and this call. */
    private CompletableFuture<Long> whenSynced(CompletableFuture<Void> durable, long lastIndex) {
        long cutsBefore = cuts;
        return durable.thenApply(done -> {
            synchronized (lock) {
                // After a later cut, this index may be that of another entry, which is still to be written.
                if (cuts == cutsBefore) {
                    setSynced(Math.max(syncedIndex, lastIndex));
                    cache.dropExcess(syncedIndex);
                }
            }
            engine.appenders().forEach(Appender::onOwnSync);
            return lastIndex;
        });
    }

    /** Neither a follower's answer nor a leader's commit can count this copy before it is noted here. */
    private void setSynced(long entry) {
        Position position = index.positionOf(entry);
        engine.replica()
                .promises()
                .noteLog(position != null ? position : engine.snapshots().last());
        syncedIndex = entry;
    }

    /**
     * Raft's rule. Ratis also waits for the leader's own sync when both followers have the entry, so that one slow disk
     * stops its group. This does so only once the entries that wait for that disk fill their room.
     *
     * @param held the last entry that a majority has synced; for a follower, the last that it knows to be committed
     */
    @Override
    public boolean updateCommitIndex(long held, long currentTerm, boolean isLeader) {
        synchronized (lock) {
            cache.dropExcess(syncedIndex);
            Position last = index.positionOf(isLeader && !cache.isFull() ? held : Math.min(held, syncedIndex));
            boolean commits = last != null && last.index() > commitIndex && (!isLeader || last.term() == currentTerm);
            if (commits) {
                commitIndex = Objects.requireNonNull(last).index();
            }
            return commits;
        }
    }

    @Override
    public long getLastCommittedIndex() {
        return commitIndex;
    }

    /** It blocks. The file with the last entry stays, so that the log always knows its end. */
    @Override
    protected CompletableFuture<Long> purgeImpl(long through) {
        updateSnapshotIndexFromStateMachine();
        return HostContext.attempt(() -> {
            for (LogFile file : folder.segments()) {
                if (!dropFromIndex(file, through)) {
                    break;
                }
                Files.delete(file.path());
            }
            return CompletableFuture.completedFuture(getStartIndex() - 1);
        });
    }

    private boolean dropFromIndex(LogFile file, long through) {
        synchronized (lock) {
            boolean dropped = file.first() == index.first()
                    && file.last() <= through
                    && index.positionOf(file.last() + 1) != null;
            if (dropped) {
                index.dropBefore(file.last() + 1);
                cache.dropThrough(file.last());
            }
            return dropped;
        }
    }

    /** About that many bytes of entries; none if only the disk has the first. */
    List<LogEntryProto> cached(long from, long to, int maxBytes) {
        synchronized (lock) {
            return cache.read(from, to, maxBytes);
        }
    }

    /** Throws if its files lack some of what it was given. */
    void requireAllWritten() throws IOException {
        Throwable failure = writeFailure;
        if (failure != null) {
            throw new IOException("the log was not written to its end", failure);
        }
    }

    LogWriter writer() {
        return writer;
    }

    boolean isCached(long entry) {
        synchronized (lock) {
            return cache.has(entry);
        }
    }

    /** Keeps those that a follower still needs, if they come after {@code settled}. */
    void forgetApplied(long settled) {
        long through = division.getInfo().getLastAppliedIndex();
        for (Appender appender : engine.appenders()) {
            through = Math.min(through, Math.max(settled, appender.getFollower().getNextIndex() - 1));
        }
        synchronized (lock) {
            cache.dropThrough(Math.min(through, syncedIndex));
        }
    }

    @Nullable
    Position positionOf(long entry) {
        synchronized (lock) {
            return index.positionOf(entry);
        }
    }

    /** Only the applier asks. One that stands in for it is stopped by null, where it would have to read the disk. */
    @Override
    public @Nullable LogEntryProto get(long entry) {
        ApplierSignal applier = engine.applier();
        if (!applier.isStandingIn()) {
            return engine.machine().entryToApply(engine, entry);
        }
        return entry <= applier.standInThrough() ? engine.machine().cachedEntryToApply(this, entry) : null;
    }

    @Override
    public @Nullable TermIndex getTermIndex(long entry) {
        Position position = positionOf(entry);
        return position == null ? null : position.toTermIndex();
    }

    @Override
    public @Nullable TermIndex getLastEntryTermIndex() {
        synchronized (lock) {
            Position last = index.last();
            return last == null ? null : last.toTermIndex();
        }
    }

    /** Ratis would make a {@link TermIndex} for this, and it interns those. */
    @Override
    public long getNextIndex() {
        synchronized (lock) {
            Position last = index.last();
            return (last == null ? commitIndex : last.index()) + 1;
        }
    }

    /** A leader looks for configurations among the entries that it has committed. */
    @Override
    public LogEntryHeader[] getEntries(long from, long before) {
        synchronized (lock) {
            List<LogEntryHeader> headers = new ArrayList<>();
            for (long entry = Math.max(from, index.first()); entry < Math.min(before, getNextIndex()); entry++) {
                headers.add(LogEntryHeader.valueOf(
                        Objects.requireNonNull(getTermIndex(entry)),
                        index.isConfiguration(entry)
                                ? LogEntryBodyCase.CONFIGURATIONENTRY
                                : LogEntryBodyCase.STATEMACHINELOGENTRY));
            }
            return headers.toArray(LogEntryHeader[]::new);
        }
    }

    @Override
    public long getStartIndex() {
        synchronized (lock) {
            return index.first();
        }
    }

    @Override
    public long getFlushIndex() {
        return syncedIndex;
    }

    @Override
    public void persistMetadata(RaftStorageMetadata termAndVote) throws IOException {
        synchronized (voting) {
            // Ratis does not wait for its elections when it closes, and the folder may be the next run's, or gone.
            if (ended) {
                throw new ClosedChannelException();
            }
            storeVote(termAndVote.getTerm(), Objects.toString(termAndVote.getVotedFor(), ""));
        }
    }

    private void storeVote(long term, String votedFor) throws IOException {
        try {
            engine.replica().writes().during(() -> engine.replica().folder().storeVote(term, votedFor));
        } catch (IOException e) {
            // Ratis would stay a candidate that never stands again, with a term that its disk lacks.
            engine.replica().reopen(engine, "its vote cannot be stored: " + e, () -> {});
            throw e;
        }
    }

    /** Ratis asks only as a run begins. */
    @Override
    public RaftStorageMetadata loadMetadata() throws IOException {
        return division.getRaftStorage().getMetadataFile().getMetadata();
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return committed -> {};
    }

    @Override
    public EntryWithData getEntryWithData(long entry) {
        throw new UnsupportedOperationException("Appender reads entries");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long lastIndex) {
        throw new UnsupportedOperationException("a snapshot is installed between two runs");
    }

    @Override
    public void close() throws IOException {
        synchronized (voting) {
            ended = true;
        }
        super.close();
        writer.close();
    }
}
