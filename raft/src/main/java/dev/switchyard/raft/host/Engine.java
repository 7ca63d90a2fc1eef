package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.gate.Membership;
import dev.switchyard.raft.internals.ApplierSignal;
import dev.switchyard.raft.internals.RatisInternals;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.message.Wire;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * One run of Ratis over a replica's files. Each replica has a Ratis server to itself, since a server has a single id.
 * Installing a snapshot or repairing the log ends the run and starts another.
 */
final class Engine implements AutoCloseable {

    private final RatisReplica replica;
    private final Snapshots snapshots;
    private final MachineDriver driver;
    private final StoredLog stored;
    private final ArchiveKeeper archiveKeeper;
    private final RatisMachine machine;
    private final Set<Appender> appenders = ConcurrentHashMap.newKeySet();
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callIds = new AtomicLong();
    private final Inbound inbound;
    private final Loading loading;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisLog log;
    private final ApplierSignal applier = new ApplierSignal(this::appliesAtLeisure, this::hasUnapplied);
    private final Strays strays = new Strays(this);
    private final AtomicInteger handovers = new AtomicInteger();
    private final AtomicBoolean condemned = new AtomicBoolean();
    private volatile boolean laggards;
    private volatile @Nullable Appender quickestToConfirm;
    private volatile @Nullable Members members;

    /** No file of the log has an entry. */
    static final class TrimmedException extends IOException {
        TrimmedException(GroupId group, long index) {
            super("entry " + index + " of " + group + " has been trimmed");
        }
    }

    /** Kept, because every look at the status asks for them. */
    private record Members(
            RaftConfiguration of,
            List<ReplicaId> ids,
            List<String> nodes,
            boolean withSelf,
            @Nullable ReplicaId trailing) {}

    Engine(
            RatisReplica replica,
            ReplicaFolder folder,
            Snapshots snapshots,
            MachineDriver driver,
            Restorer.Outcome restored)
            throws IOException {
        this.replica = replica;
        this.snapshots = snapshots;
        this.driver = driver;
        stored = StoredLog.open(folder, snapshots, driver);
        archiveKeeper = new ArchiveKeeper(this, stored.archive());
        machine = new RatisMachine(replica, driver, snapshots, stored);
        inbound = new Inbound(this);
        loading = new Loading(this, folder, driver, restored);
        RaftGroupId group = Wire.toRatis(replica.group());
        RaftProperties properties = RatisSettings.of(folder.storage());
        server = RaftServer.newBuilder()
                .setServerId(replica.id().toPeer().getId())
                // Ratis stores no members until the first entry, so they are given at every start.
                .setGroup(RaftGroup.valueOf(
                        group,
                        replica.identity().members().stream()
                                .map(ReplicaId::toPeer)
                                .toList()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(machine)
                .setProperties(properties)
                .setParameters(RatisRpcType.parametersFor(this))
                .build();
        division = server.getDivision(group);
        log = new RatisLog(this, division, properties);
        try {
            RatisInternals.plugLog(division, log);
            server.start();
            RatisInternals.saveWakeUps(
                    server, division, applier, () -> log.writer().isCurrentThread() || inbound.isAppending());
        } catch (IOException | RuntimeException e) {
            division.close();
            server.close();
            log.close();
            throw e;
        }
    }

    /** Nothing waits for a partition's follower to apply, so it takes several entries for each wake-up. */
    private boolean appliesAtLeisure() {
        DivisionInfo info = division.getInfo();
        return (replica.group().isPartition() || replica.group().isInbox())
                && info.isFollower()
                && info.getLifeCycleState() == LifeCycle.State.RUNNING;
    }

    private boolean hasUnapplied() {
        return division.getInfo().getLastAppliedIndex() < log.getLastCommittedIndex();
    }

    MachineDriver driver() {
        return driver;
    }

    ApplierSignal applier() {
        return applier;
    }

    Strays strays() {
        return strays;
    }

    Loading loading() {
        return loading;
    }

    /** Whether some follower is behind, as the last leader has said. */
    boolean hasLaggards() {
        return laggards;
    }

    void setLaggards(boolean any) {
        laggards = any;
    }

    /** See {@link QuorumCheck}. */
    @Nullable
    Appender quickestToConfirm() {
        return quickestToConfirm;
    }

    void setQuickestToConfirm(Appender appender) {
        quickestToConfirm = appender;
    }

    RatisLog log() {
        return log;
    }

    /** Notes that this run must end. True the first time. */
    boolean condemn() {
        return condemned.compareAndSet(false, true);
    }

    boolean isHandingOver() {
        return handovers.get() > 0;
    }

    RatisReplica replica() {
        return replica;
    }

    Snapshots snapshots() {
        return snapshots;
    }

    StoredLog stored() {
        return stored;
    }

    ArchiveKeeper archiveKeeper() {
        return archiveKeeper;
    }

    RatisMachine machine() {
        return machine;
    }

    Set<Appender> appenders() {
        return appenders;
    }

    Inbound inbound() {
        return inbound;
    }

    RaftServer server() {
        return server;
    }

    /** Skips the server's front door, which only looks the group up. */
    RaftServerAsynchronousProtocol asFollower() {
        return (RaftServerAsynchronousProtocol) division;
    }

    RaftServer.Division division() {
        return division;
    }

    List<ReplicaId> members() {
        return membersOf(division.getRaftConf()).ids;
    }

    List<String> memberNodes() {
        return membersOf(division.getRaftConf()).nodes;
    }

    /** See {@link Membership#trailing}. */
    @Nullable
    ReplicaId trailing() {
        return membersOf(division.getRaftConf()).trailing;
    }

    private Members membersOf(RaftConfiguration configuration) {
        Members known = members;
        if (known == null || !known.of.equals(configuration)) {
            List<ReplicaId> ids = ReplicaId.membersOf(configuration);
            boolean withSelf = configuration.getCurrentPeers().stream()
                    .anyMatch(peer -> peer.getId().equals(server.getId()));
            known = new Members(
                    configuration,
                    ids,
                    ReplicaId.nodesOf(ids),
                    withSelf,
                    Membership.of(configuration).trailing());
            members = known;
        }
        return known;
    }

    /** False for a newcomer that is catching up, and from the start of a change that removes it. */
    boolean isMember() {
        return membersOf(division.getRaftConf()).withSelf;
    }

    Position last() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        return last == null ? snapshots.last() : Position.of(last);
    }

    /** The highest that its disk knows of. */
    long term() {
        return Math.max(last().term(), division.getInfo().getCurrentTerm());
    }

    Report report() {
        boolean remembers = replica.promises().remembers();
        // Before the log and the term, which must hold all that the processes before these incarnations were promised.
        Map<String, Long> incarnations = replica.promises().peers().all();
        Report.Stance stance = replica.promises().stance(replica.gate(), members());
        Position committedBefore = replica.commitMark().committed();
        // Read first: a commit index read later could cover another entry that has replaced this configuration.
        long committed = division.getRaftLog().getLastCommittedIndex();
        Position last = last();
        RaftConfiguration configuration = division.getRaftConf();
        boolean settled = configuration.getPreviousPeers().isEmpty() && configuration.getLogEntryIndex() <= committed;
        boolean hung = replica.writes().isHung();
        return new Report(
                replica.id(),
                term(),
                last,
                membersOf(configuration).ids,
                settled ? configuration.getLogEntryIndex() : RaftLog.INVALID_LOG_INDEX,
                hung ? Report.APPLIED_WHILE_HUNG : division.getInfo().getLastAppliedIndex(),
                hung || !loading.isPrepared(),
                replica.host().loaders().isBusy(),
                replica.host().led().get(),
                inbound.hasGivenUpLeader()
                        && !hung
                        && !division.getInfo().isLeader()
                        && replica.gate().isOpen(),
                replica.promises().incarnation(),
                incarnations,
                committedBefore,
                remembers,
                stance);
    }

    /** Null unless the log has that entry, or the snapshot ends with it. It reads no file. */
    @Nullable
    Position positionOf(long index) {
        Position recent = log.positionOf(index);
        if (recent != null) {
            return recent;
        }
        LogArchive.Filed filed = stored.archive().find(index);
        if (filed != null) {
            return new Position(filed.term(), index);
        }
        Position snapshot = snapshots.last();
        return index >= 0 && snapshot.index() == index ? snapshot : null;
    }

    Position requirePosition(long index) throws IOException {
        Position position = positionOf(index);
        if (position == null) {
            throw new TrimmedException(replica.group(), index);
        }
        return position;
    }

    /** At least one entry from {@code from}, none past {@code to}. */
    List<LogEntryProto> entries(long from, long to, int maxBytes) throws IOException {
        List<LogEntryProto> cached = log.cached(from, to, maxBytes);
        if (!cached.isEmpty()) {
            return cached;
        }
        List<LogEntryProto> read = log.isOpened() ? readUncached(from, to, maxBytes) : List.of();
        LogEntryProto last = read.isEmpty() ? null : read.get(read.size() - 1);
        // A file may still hold entries that a new leader has replaced.
        if (last == null || requirePosition(last.getIndex()).term() != last.getTerm()) {
            throw new TrimmedException(replica.group(), from);
        }
        return read;
    }

    private List<LogEntryProto> readUncached(long from, long to, int maxBytes) throws IOException {
        Position first = requirePosition(from);
        try {
            long last = Math.min(to, log.getFlushIndex());
            List<LogEntryProto> read = stored.read(first, last, maxBytes);
            // To a reader, damage in the open file looks like its end.
            if (read.isEmpty() && from <= last && first.equals(log.positionOf(from))) {
                throw new DamageException("no file of the log has a sound entry " + from);
            }
            replica.troubles().end(Troubles.Task.READ);
            return read;
        } catch (IOException e) {
            if (positionOf(from) == null) {
                throw new TrimmedException(replica.group(), from);
            }
            if (!DamageException.isDamage(e)) {
                replica.troubles().begin(Troubles.Task.READ, e);
                throw e;
            }
            LogArchive.Filed filed = stored.archive().find(from);
            if (filed != null) {
                archiveKeeper.noteDamage(filed);
            } else if (!(e instanceof NoSuchFileException)) { // The open file is renamed when it is full.

                replica.repair(this, String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    /** Skips the server's front door, which hands each request to another thread and waits for it. */
    CompletableFuture<Void> append(Bytes entry, Bytes hint) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callIds.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(new RatisMachine.Proposal(entry, hint))
                .build();
        return outcomeOf(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request));
    }

    CompletableFuture<Void> setMembers(List<ReplicaId> members) {
        var peers = members.stream().map(ReplicaId::toPeer).toList();
        var request = new SetConfigurationRequest(
                clientId, server.getId(), division.getMemberId().getGroupId(), callIds.incrementAndGet(), peers);
        return outcomeOf(() -> server.setConfigurationAsync(request));
    }

    /** Without a successor it only steps down. */
    CompletableFuture<Void> handOver(@Nullable ReplicaId successor) {
        var request = new TransferLeadershipRequest(
                clientId,
                server.getId(),
                division.getMemberId().getGroupId(),
                callIds.incrementAndGet(),
                successor == null ? null : successor.toPeer().getId(),
                RatisSettings.QUORUM_SILENCE_MS);
        handovers.incrementAndGet();
        return outcomeOf(() -> server.transferLeadershipAsync(request))
                .whenComplete((done, failure) -> handovers.decrementAndGet());
    }

    private CompletableFuture<Void> outcomeOf(Callable<CompletableFuture<RaftClientReply>> call) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        HostContext.attempt(call).whenComplete((reply, thrown) -> {
            if (thrown == null && reply.isSuccess()) {
                outcome.complete(null);
            } else {
                // Ratis fails requests while it holds its lock, and the caller's callbacks may take locks of their own.
                Throwable cause = thrown == null ? reply.getException() : JavaUtils.unwrapCompletionException(thrown);
                var failure = new RpcException(Kind.FAILED, replica.group() + ": " + cause);
                replica.host().workers().execute(() -> outcome.completeExceptionally(failure));
            }
        });
        return outcome;
    }

    /** Whether the log or the snapshot has that very entry. At the start and after {@link #close}, it is on the disk. */
    boolean holds(Position entry) {
        return entry.index() <= snapshots.last().index() || entry.equals(positionOf(entry.index()));
    }

    @Override
    public void close() throws IOException {
        machine.stopApplying();
        division.close();
        // Ratis closes a replica that finds itself outside its configuration, on a thread of its own, and then the call
        // above returns at once. The next engine must not touch the files until that is over.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        server.close();
    }
}
