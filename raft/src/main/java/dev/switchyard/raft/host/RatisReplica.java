package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Disk.Step;
import dev.switchyard.raft.DiskRoom;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.gate.Gate;
import dev.switchyard.raft.gate.Promises;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.CommitMark;
import dev.switchyard.raft.store.LogEnd;
import dev.switchyard.raft.store.LogRemains;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import dev.switchyard.raft.store.WriteWatch;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica from its opening to its close or removal. Methods that are {@code synchronized} change which
 * {@link Engine} runs; they block, so they run on the host's workers.
 */
final class RatisReplica {
    private static final Logger LOG = LoggerFactory.getLogger(RatisReplica.class);
    private static final long FIRST_PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);
    private static final String HUNG =
            "a write has not ended for over %d s. If the disk does not come back, drain the node"
                    .formatted(WriteWatch.HUNG_AFTER_MS / 1000);

    private final HostContext host;
    private final ReplicaFolder folder;
    private final ReplicaFolder.Identity identity;
    private final BiConsumer<RatisReplica, Report> onRemoved;
    private final Snapshots snapshots;
    private final Promises promises;
    private final Fence fence;
    private final RollCall rollCall;
    private final CommitMark commitMark;
    private final Troubles troubles;
    private final Custodian custodian;
    private final Restorer restorer;
    private final SnapshotScrub scrub;
    private final LogScrub logScrub = new LogScrub(System::nanoTime);
    private final Salvage salvage;
    private final SnapshotKeeper keeper = new SnapshotKeeper(this);
    private final Refiller refiller = new Refiller(this);
    private final WriteWatch writes = new WriteWatch();
    private final Replica handle = new ReplicaHandle(this);
    private final MachineDriver driver = new MachineDriver(this);
    private final SnapshotFetcher fetcher = new SnapshotFetcher(this, driver);

    private volatile Gate gate;
    private volatile @Nullable Engine engine;
    /** Set once the engine has started: only then may peers reach the engine. */
    private volatile @Nullable ReplicaTicker ticker;

    private final Set<String> hints = ConcurrentHashMap.newKeySet();
    private volatile List<String> placed = List.of();
    private volatile long gateClosedNs = System.nanoTime();
    private volatile boolean waitsForRoom;
    private boolean closed;
    private long ledTicks;

    RatisReplica(
            HostContext host,
            ReplicaFolder folder,
            ReplicaFolder.Identity identity,
            BiConsumer<RatisReplica, Report> onRemoved) {
        this.host = host;
        this.folder = folder;
        this.identity = identity;
        this.onRemoved = onRemoved;
        snapshots = new Snapshots(folder.snapshots(), folder.setAside(), driver);
        commitMark = new CommitMark(folder.commitMark());
        troubles = new Troubles(folder.group());
        custodian = new Custodian(this, folder);
        restorer = new Restorer(folder, snapshots, driver);
        salvage = new Salvage(this, driver, snapshots);
        scrub = new SnapshotScrub(snapshots, System::nanoTime);
        gate = new Gate(identity.id(), identity.members());
        promises = host.promisesOf(folder.group(), identity.id());
        fence = new Fence(this, folder, promises);
        rollCall = new RollCall(this, promises.voteOut());
    }

    synchronized void open() {
        restart(this::load);
    }

    private void load() throws IOException {
        driver.created();
        commitMark.load();
        fence.load();
        rollCall.load();
        boolean suspect = Disk.exists(folder.uncheckedMark());
        snapshots.load(name -> !suspect && driver.checksOnRead(name));
    }

    /** A step that met a full disk has left the files as a kill would, so it goes on as a start does. */
    private synchronized void openIfThereIsRoom() {
        restart(() -> {
            DiskRoom.require(folder.path());
            load();
        });
    }

    /** Stops the engine if one runs, changes the files, and starts again from the snapshot or a bookmark. */
    private void restart(Step whileStopped) {
        if (closed) {
            return;
        }
        try {
            Engine ended = engine;
            stop();
            if (ended != null) {
                promises.noteClosed(
                        ended.members(), ended.division().getRaftConf().getLogEntryIndex());
                ended.log().requireAllWritten(); // The step may go by what that run held.
            }
            whileStopped.run();
            Engine started = new Engine(this, folder, snapshots, driver, restorer.run());
            if (!promises.checkDisk(started::holds, started.last()) && gate.isOpen()) {
                gate = new Gate(id(), started.members());
            }
            promises.keepTerm(gate);
            refiller.noteOpened();
            waitsForRoom = false;
            engine = started;
            snapshots.deleteOlder();
            ticker = new ReplicaTicker(started);
            host.loaders().add(started.loading());
            troubles.end(Troubles.Task.OPEN);
        } catch (IOException | RuntimeException | Error e) {
            if (DiskRoom.ranOut(e)) {
                troubles.begin(Troubles.Task.OPEN, "its disk is full. It opens by itself once there is room");
                if (!waitsForRoom && promises.reportWhileClosed(null) == null) {
                    readLogEnd();
                }
                waitsForRoom = true;
                host.retrySoon(this::openIfThereIsRoom);
            } else {
                host.fail("Cannot open " + folder.path(), e);
            }
        }
    }

    /** A peer that has rebooted needs this replica's report, and must not wait for room on this disk. */
    private void readLogEnd() {
        try {
            load(); // The step that failed may have changed the files.
            LogEnd end = LogEnd.read(folder, snapshots, identity.members());
            promises.noteStored(folder.storedTerm(), end.last(), end.members());
        } catch (IOException | RuntimeException e) {
            LOG.warn("{} cannot tell its peers what it holds until there is room: {}", group(), e.toString());
        }
    }

    /** For a log or a machine that cannot go on. A full disk ends only that run, and anything else the process. */
    void failRun(String what, Throwable cause) {
        Engine running = engine;
        if (!DiskRoom.ranOut(cause)) {
            host.fail(what, cause);
        } else if (running != null) {
            running.machine().stopApplying();
            reopen(running, what + ": " + cause, () -> DiskRoom.require(folder.path()));
        }
    }

    boolean runs(Engine asked) {
        return asked.equals(engine);
    }

    private void stop() throws IOException {
        Engine running = engine;
        ticker = null;
        engine = null;
        if (running != null) {
            running.close();
            driver.updateLeading();
        }
    }

    synchronized void close(boolean removed) throws IOException {
        if (!closed) {
            closed = true;
            stop();
            fence.close();
            driver.close(removed);
        }
    }

    void tick() {
        ReplicaTicker ticking = ticker;
        Engine running = engine;
        writes.tick(RatisSettings.TICK_MS);
        troubles.noteWhile(writes.isHung(), Troubles.Task.HUNG, HUNG);
        ledTicks = leadingTerm() == 0 ? 0 : ledTicks + 1;
        if (!gate.isOpen()) {
            gateClosedNs = System.nanoTime();
        }
        if (ticking == null || running == null) {
            return;
        }
        if (running.division().getInfo().isAlive()
                && running.division().getRaftLog().isOpened()) {
            ticking.tick();
        } else {
            host.workers().execute(() -> onStopped(running));
        }
    }

    private synchronized void onStopped(Engine stopped) {
        if (runs(stopped) && !stopped.isMember()) {
            // Ratis closes a replica that would stand while its configuration lacks it. That one may just be old.
            restart(() -> {});
        } else if (runs(stopped) && stopped.condemn()) {
            host.fail("Ratis closed " + group(), new IOException("see the errors logged before this one"));
        }
    }

    /** For damage in the log. It starts afresh behind the gate, which checks all files and sets aside what is damaged. */
    void repair(Engine damaged, String why) {
        reopen(damaged, why, () -> {
            forgetPromises(damaged);
            snapshots.load();
        });
    }

    /** Between two runs, if the disk may lose entries. */
    void forgetPromises(Engine last) {
        gate = new Gate(id(), last.members());
        promises.forget();
    }

    /** For damage in a file of the machine, which costs the replica neither its log nor its promises. */
    void recheck(Engine damaged, String why) {
        reopen(damaged, why, () -> {
            if (snapshots.damagedFile() == null) {
                snapshots.load();
            }
        });
    }

    /** Ends a run, in the background. Only the first call for each counts. */
    void reopen(Engine ending, String why, Step whileStopped) {
        if (ending.condemn()) {
            LOG.warn("Reopening {}: {}", group(), why);
            host.workers().execute(() -> restartIfRunning(ending, whileStopped));
        }
    }

    /** One that is just being reopened has nothing to do. */
    void damaged(String why) {
        Engine running = engine;
        if (running != null && !running.loading().awaitsSnapshot()) {
            recheck(running, why);
        }
    }

    /** Blocks. */
    void lookAfterFiles() {
        Engine running = engine;
        try {
            if (running != null) {
                fence.store();
                custodian.reviewRoom(running);
                custodian.markCommitted(running);
                custodian.tidy(running);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Could not look after the files of {}; it will be tried again", group(), e);
        }
    }

    void removedBy(Report proof) {
        host.workers().execute(() -> onRemoved.accept(this, proof));
    }

    /** Changes the files between two runs, unless that engine has been replaced. */
    synchronized void restartIfRunning(Engine expected, Step whileStopped) {
        if (runs(expected)) {
            restart(whileStopped);
        }
    }

    /** Runs a step during which that engine is sure not to stop. */
    synchronized void whileRunning(Engine expected, Step step) throws IOException {
        if (!runs(expected)) {
            throw new IOException(group() + " has closed");
        }
        step.run();
    }

    /** Runs a step during which no run begins or ends. */
    synchronized void unlessClosed(Step step) throws IOException {
        if (!closed) {
            step.run();
        }
    }

    boolean lacksEntries() {
        return gate.isLost()
                || report().filter(own -> commitMark.committed().compareTo(own.last()) > 0)
                        .isPresent();
    }

    boolean waitsForRoom() {
        return waitsForRoom;
    }

    /** Null unless it follows a leader. */
    @Nullable
    String followedNode() {
        Engine running = ticker == null ? null : engine;
        DivisionInfo info = running == null ? null : running.division().getInfo();
        RaftPeerId leader = info == null || !info.isFollower() ? null : info.getLeaderId();
        return leader == null ? null : ReplicaId.of(leader).node();
    }

    void giveUpLeader() {
        Optional.ofNullable(ticker).ifPresent(ReplicaTicker::giveUpLeader);
    }

    boolean isCatchingUp() {
        ReplicaTicker ticking = ticker;
        return ticking == null || ticking.isCatchingUp();
    }

    boolean hasMemberBehind() {
        ReplicaTicker ticking = ticker;
        return ticking == null || ticking.hasMemberBehind();
    }

    ReplicaStatus status() {
        Engine running = engine;
        ReplicaTicker ticking = ticker;
        if (running == null || ticking == null) {
            List<String> nodes = ReplicaId.nodesOf(identity.members());
            return new ReplicaStatus(
                    group(),
                    false,
                    null,
                    0,
                    -1,
                    nodes,
                    gate.waitingFor(),
                    false,
                    false,
                    false,
                    troubles.all(),
                    rollCall.votedOut());
        }
        return ticking.status();
    }

    /** The term in which it leads and can append, or 0. */
    long leadingTerm() {
        Engine running = engine;
        if (running == null) {
            return 0;
        }
        DivisionInfo info = running.division().getInfo();
        long term = info.getCurrentTerm();
        return info.isLeader()
                        && info.isLeaderReady()
                        && running.loading().isPrepared()
                        && info.getCurrentTerm() == term
                ? term
                : 0;
    }

    /** A group that was just won does not count, or two rivals for the next could each find that it goes first. For the ticker. */
    boolean isSettledLeaderOfData() {
        return ledTicks * RatisSettings.TICK_MS > RatisSettings.RIVAL_PATIENCE_MS && !group().equals(GroupId.CONTROL);
    }

    boolean isFollower() {
        Engine running = engine;
        return running != null && running.division().getInfo().isFollower();
    }

    boolean mayStand() {
        return ticker != null && gate.isOpen();
    }

    /** Whether it has only lately been free to vote, and has heard no leader since. */
    boolean awaitsFirstLeader() {
        return System.nanoTime() - gateClosedNs < FIRST_PATIENCE_NS
                && !running().inbound().wasEverLed();
    }

    /** A planned handover. It blocks until the outcome is known. */
    void handOverDrained(Engine leader, ReplicaId successor) {
        driver.drainFor(() -> leader.handOver(successor)).join();
    }

    /** Fails if no follower could lead. */
    CompletableFuture<Void> handOverToBestFollower() {
        return Succession.preparedFollowers(running()).thenCompose(prepared -> {
            Report best = prepared.stream()
                    .min(Comparator.comparing(Report::last).reversed().thenComparing(Elections.order(group())))
                    .orElseThrow();
            String node = Objects.requireNonNull(best.replica()).node();
            LOG.info("Handing {} over to {}, since this node stops", group(), node);
            return handle.handOver(node);
        });
    }

    Engine running() {
        Engine running = engine;
        if (running == null) {
            throw new RpcException(Kind.UNREACHABLE, group() + " is not open on " + host.node());
        }
        return running;
    }

    Engine serving() {
        if (ticker == null) {
            throw new RpcException(Kind.UNREACHABLE, group() + " is not open on " + host.node());
        }
        return running();
    }

    boolean followersLackRoom() {
        Engine running = engine;
        return running != null && Appender.lackRoom(running);
    }

    Optional<ArchiveKeeper> archiveKeeper() {
        return Optional.ofNullable(engine).map(Engine::archiveKeeper);
    }

    void askedBy(ReplicaId peer) {
        Optional.ofNullable(engine).ifPresent(running -> running.strays().askedBy(peer));
    }

    Optional<Report> report() {
        return waitsForRoom
                ? Optional.ofNullable(promises.reportWhileClosed(commitMark.committed()))
                : Optional.ofNullable(engine).map(Engine::report);
    }

    ReplicaFolder folder() {
        return folder;
    }

    Replica handle() {
        return handle;
    }

    SnapshotFetcher fetcher() {
        return fetcher;
    }

    Refiller refiller() {
        return refiller;
    }

    LogRemains remains() {
        return new LogRemains(folder, snapshots.last());
    }

    WriteWatch writes() {
        return writes;
    }

    Restorer restorer() {
        return restorer;
    }

    Salvage salvage() {
        return salvage;
    }

    SnapshotScrub scrub() {
        return scrub;
    }

    /** Returns how many bytes it has read. */
    long scrubLog(long budgetBytes) {
        Engine running = engine;
        return running == null ? 0 : logScrub.check(running, budgetBytes);
    }

    Custodian custodian() {
        return custodian;
    }

    CommitMark commitMark() {
        return commitMark;
    }

    Troubles troubles() {
        return troubles;
    }

    SnapshotKeeper keeper() {
        return keeper;
    }

    HostContext host() {
        return host;
    }

    GroupId group() {
        return folder.group();
    }

    ReplicaFolder.Identity identity() {
        return identity;
    }

    ReplicaId id() {
        return identity.id();
    }

    Promises promises() {
        return promises;
    }

    RollCall rollCall() {
        return rollCall;
    }

    Fence fence() {
        return fence;
    }

    Gate gate() {
        return gate;
    }

    /** More nodes to ask for reports, in case all the members that this disk knows are gone. */
    Set<String> hints() {
        return Stream.concat(hints.stream(), placed.stream()).collect(Collectors.toSet());
    }

    void locate(List<String> nodes) {
        placed = nodes;
    }

    boolean isPlacedElsewhere() {
        List<String> nodes = placed;
        return !nodes.isEmpty() && !nodes.contains(host.node());
    }

    void hint(List<String> nodes) {
        hints.addAll(nodes);
    }
}
