package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.DiskRoom;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import dev.switchyard.transport.RpcRegistry;
import dev.switchyard.transport.TaskLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's replicas on Apache Ratis, over the node's own {@link Rpc}. */
public final class RatisHost implements ReplicaHost {
    private static final Logger LOG = LoggerFactory.getLogger(RatisHost.class);
    private static final int CLOSE_TIMEOUT_S = 20;
    private static final int NOTABLE_PAUSE_MS = 400;

    /** In a process that has never led, a leader's code and workers are cold, and for seconds as dear as so many more groups. */
    private static final int COLD_COUNTS_AS_LED = 2;

    private static final long CHECKED_BYTES_PER_S = 16 << 20;

    /**
     * @param folder for this host alone
     * @param memory a folder that outlives the process but not the boot, for {@code Promises}; null if there is none
     * @param expectedReplicas how many replicas may share this process's heap, which sizes their caches
     * @param freeBytes on the folder's disk
     * @param zerosAhead whether an open log file may end in more than a block of zeros, which release 0.6 takes for damage
     * @param fatal told when a machine throws or a log cannot be written, unless for lack of room; it should stop the process
     */
    public record Config(
            String node,
            Path folder,
            @Nullable Path memory,
            int expectedReplicas,
            LongSupplier freeBytes,
            BooleanSupplier zerosAhead,
            Consumer<Throwable> fatal) {
        public Config(
                String node, Path folder, @Nullable Path memory, int expectedReplicas, BooleanSupplier zerosAhead) {
            this(node, folder, memory, expectedReplicas, folder.toFile()::getUsableSpace, zerosAhead, failure -> {
                LOG.error("Stopping, since a replica cannot go on", failure);
                Runtime.getRuntime().halt(70);
            });
        }
    }

    private final HostContext context;
    private final ExecutorService workers =
            Executors.newCachedThreadPool(new DefaultThreadFactory("raft-worker", true));
    /** Starting a worker can take long on a busy machine, and network threads must not wait for it. */
    private final ExecutorService dispatcher =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("raft-dispatcher", true));

    private final ExecutorService openers = Executors.newFixedThreadPool(
            Math.max(4, Runtime.getRuntime().availableProcessors()), new DefaultThreadFactory("raft-opener", true));
    private volatile Runnable leaderListener = () -> {};
    private final ScheduledExecutorService ticker = new TaskLoop("raft-ticker");
    private final ScheduledExecutorService scrubber = new TaskLoop("raft-scrubber");
    private final ScheduledExecutorService custodian = new TaskLoop("raft-custodian");
    private final Map<GroupId, RatisReplica> replicas = new ConcurrentHashMap<>();
    private final Map<GroupId, Replica> handles = new ConcurrentHashMap<>();
    private final Map<GroupId, Report> tombstones = new ConcurrentHashMap<>();
    private final Set<GroupId> askedFor = ConcurrentHashMap.newKeySet();
    private final Rejoiner rejoiner;
    private final Lifelines lifelines;
    private long tickedNs = System.nanoTime();
    private boolean hasLed;
    /** By how much the scrubber is ahead of its pace, since it reads whole files. */
    private long overreadBytes;

    private volatile boolean started;
    private final CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    private boolean closed;

    /**
     * Registers methods 1 to 19 with the peer port. Nothing runs until {@link #start}.
     *
     * @param addresses a node's peer address, or null while it is unknown; it must not block
     */
    public RatisHost(
            Config config,
            Rpc rpc,
            RpcRegistry peerPort,
            Function<String, @Nullable String> addresses,
            Machines machines) {
        Peers peers = new Peers(rpc, addresses);
        context = new HostContext(
                config,
                peers,
                this::execute,
                ticker,
                machines,
                new BulkLimits(),
                new Headroom(
                        config.freeBytes(),
                        () -> Disk.reserveBytes(config.folder().toFile())),
                new Loaders(),
                new OwnLink(peers, config.node()),
                new Hearing(Loops::nowMs),
                new AtomicInteger(),
                () -> leaderListener.run());
        rejoiner = new Rejoiner(context, this);
        lifelines = new Lifelines(context, replicas.values());
        new PeerService(context, this).registerWith(peerPort);
    }

    private void execute(Runnable task) {
        try {
            dispatcher.execute(() -> workers.execute(task));
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a task, since the host is closed", e);
        }
    }

    /** Finds the replicas on the disk. They open in the background, control first. */
    public synchronized void start() throws IOException {
        Disk.createFolder(context.config().folder());
        for (Path path : Disk.list(context.config().folder())) {
            String name = path.getFileName().toString();
            if (name.matches(GroupId.NAME_PATTERN)) {
                load(folderOf(GroupId.parse(name)));
            }
        }
        started = true;
        tickedNs = System.nanoTime();
        ticker.execute(this::tick);
        scrubber.scheduleWithFixedDelay(this::scrub, 1, 1, TimeUnit.SECONDS);
        custodian.scheduleWithFixedDelay(
                () -> replicas.values().forEach(RatisReplica::lookAfterFiles), 1, 1, TimeUnit.SECONDS);
    }

    private void scrub() {
        // Loading and catching up give a group its third copy back, and need the same disk and cores.
        long budgetBytes = caughtUp.isDone() && !context.loaders().isBusy() ? CHECKED_BYTES_PER_S - overreadBytes : 0;
        for (RatisReplica replica : replicas.values()) {
            ArchiveKeeper keeper = replica.archiveKeeper().orElse(null);
            if (keeper != null) {
                budgetBytes -= keeper.check(budgetBytes);
                budgetBytes -= replica.scrub().check(budgetBytes);
                budgetBytes -= replica.scrubLog(budgetBytes);
                keeper.mend();
            }
        }
        overreadBytes = Math.max(0, -budgetBytes);
    }

    private void load(ReplicaFolder folder) throws IOException {
        Report tombstone = folder.tombstone();
        ReplicaFolder.Identity identity = folder.identity();
        if (tombstone != null) {
            tombstones.put(folder.group(), tombstone);
        }
        if (identity != null && !identity.id().node().equals(context.node())) {
            throw new IOException(folder.path() + " belongs to " + identity.id().node() + ", not to " + context.node());
        }
        if (tombstone != null && (identity == null ? !folder.hasIdentityFile() : tombstone.excludes(identity.id()))) {
            folder.deleteReplica();
        } else if (identity != null) {
            folder.barEarlierReleases(identity);
            openLater(add(folder, identity));
        }
    }

    /** On one beat of the wall clock, so that a node wakes once to send its heartbeats and to answer those of others. */
    private void scheduleTick() {
        long leastMs = RatisSettings.TICK_MS * 3 / 4;
        long delayMs = leastMs + Math.floorMod(-System.currentTimeMillis() - leastMs, RatisSettings.TICK_MS);
        ticker.schedule(this::tick, delayMs, TimeUnit.MILLISECONDS);
    }

    private void tick() {
        scheduleTick();
        long pausedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - tickedNs) - RatisSettings.TICK_MS;
        tickedNs = System.nanoTime();
        if (pausedMs > NOTABLE_PAUSE_MS) {
            LOG.warn("This node did not run for {} ms: a collection, a busy machine or a suspension", pausedMs);
        }
        if (context.hearing().tick()) {
            lifelines.pingNeighbours();
        }
        for (RatisReplica replica : replicas.values()) {
            try {
                replica.tick();
            } catch (RuntimeException e) {
                LOG.debug("{} closed during its tick", replica.group(), e);
            }
        }
        countLeaders();
        rejoiner.tick();
        lifelines.tick();
        context.link().tick(replicas.values().stream().anyMatch(replica -> replica.leadingTerm() != 0));
        boolean catchingUp = replicas.values().stream().anyMatch(RatisReplica::isCatchingUp);
        context.loaders().tick(catchingUp);
        if (!catchingUp) {
            caughtUp.complete(null);
        }
    }

    private void countLeaders() {
        int led = (int) replicas.values().stream()
                .filter(RatisReplica::isSettledLeaderOfData)
                .count();
        hasLed |= led > 0;
        context.led().set(hasLed ? led : COLD_COUNTS_AS_LED);
    }

    /** Whether no node that shares a group with this one has been heard for longer than a stall lasts. */
    public boolean isCutOff() {
        return context.hearing().isCutOff() && !replicas.isEmpty();
    }

    /** Completes once, after the start, each replica has either caught up or found no leader to follow. */
    public CompletableFuture<Void> caughtUp() {
        return caughtUp.copy();
    }

    @Override
    public void found(GroupId group, List<String> nodes) {
        if (!nodes.contains(context.node())) {
            throw new IllegalArgumentException(context.node() + " is not among the founders " + nodes);
        }
        rebuild(group, new ReplicaId(context.node(), 0), ReplicaId.founders(nodes), Position.START);
    }

    @Override
    public synchronized void found(GroupId group, List<String> nodes, Seed seed) {
        var identity = new ReplicaFolder.Identity(new ReplicaId(context.node(), 0), ReplicaId.founders(nodes));
        if (replicas.containsKey(group) || isBuried(group, identity.id())) {
            return;
        }
        ReplicaFolder folder = folderOf(group);
        // Noted before the replica exists, so that a kill at any moment leaves the proof.
        boolean newcomer =
                seed.sameBoot() && context.promisesOf(group, identity.id()).beginAsNewcomer();
        RatisReplica replica = create(
                group,
                identity,
                () -> folder.create(
                        identity,
                        () -> new Snapshots(folder.snapshots(), folder.setAside(), file -> {})
                                .plant(seed, identity.members())));
        if (newcomer) {
            replica.gate().openForNewcomer();
        }
        LOG.info("Founded {} from a snapshot{}", group, newcomer ? "" : ", behind the gate");
        openLater(replica);
    }

    @Override
    public void rejoin(GroupId group, List<String> nodes) {
        RatisReplica replica = replicas.get(group);
        if (replica == null) {
            rejoiner.want(group, nodes);
        } else {
            replica.hint(nodes);
        }
    }

    @Override
    public void discard(GroupId group) {
        rejoiner.forget(group);
        RatisReplica replica = replicas.get(group);
        try {
            if (replica != null) {
                replica.close(true);
            }
            delete(group);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void delete(GroupId group) throws IOException {
        ReplicaFolder folder = folderOf(group);
        if (Disk.exists(folder.path())) {
            folder.deleteReplica();
            Disk.discard(folder.path());
        }
        replicas.remove(group);
        handles.remove(group);
        Path memory = context.config().memory();
        if (memory != null) {
            Disk.delete(memory.resolve(group.toString()));
        }
    }

    @Override
    public void locate(GroupId group, List<String> nodes) {
        RatisReplica replica = replicas.get(group);
        if (replica != null) {
            replica.locate(nodes);
        }
    }

    @Override
    public boolean lacksEntries(GroupId group) {
        RatisReplica replica = replicas.get(group);
        return replica != null && replica.lacksEntries();
    }

    @Override
    public boolean mayLackEntries(GroupId group) {
        RatisReplica replica = replica(group);
        return replica != null && !replica.gate().isCaughtUp();
    }

    void noteAskedFor(GroupId group) {
        askedFor.add(group);
    }

    @Override
    public Set<GroupId> takeAskedFor() {
        Set<GroupId> taken = Set.copyOf(askedFor);
        askedFor.removeAll(taken);
        return taken;
    }

    /**
     * Makes an empty replica, behind the gate, unless this node has one or knows that id to be removed.
     *
     * @param committed an entry of the group, so that replicas which are all rebuilt do not take it for a new one
     */
    synchronized void rebuild(GroupId group, ReplicaId id, List<ReplicaId> members, Position committed) {
        if (!replicas.containsKey(group) && !isBuried(group, id)) {
            var identity = new ReplicaFolder.Identity(id, members);
            openLater(create(group, identity, () -> folderOf(group).rebuild(identity, committed)));
        }
    }

    /** Blocks until the invited replica is open. */
    void accept(Peers.Invite invite) {
        RatisReplica earlier = replicas.get(invite.group());
        if (earlier != null
                && !earlier.id().equals(invite.id())
                && invite.inviter().excludes(earlier.id())) {
            remove(earlier, invite.inviter());
        }
        RatisReplica created = createInvited(invite);
        if (created != null) {
            created.open();
        }
    }

    private synchronized @Nullable RatisReplica createInvited(Peers.Invite invite) {
        RatisReplica existing = replicas.get(invite.group());
        if (isBuried(invite.group(), invite.id())
                || (existing != null && !existing.id().equals(invite.id()))) {
            throw new RpcException(Kind.FAILED, context.node() + " knows newer members of " + invite.group());
        }
        RatisReplica replica = existing != null
                ? existing
                : create(invite.group(), new ReplicaFolder.Identity(invite.id(), List.of()));
        replica.hint(ReplicaId.nodesOf(invite.inviter().members()));
        replica.promises().learnFrom(invite.inviter());
        replica.gate().openForNewcomer();
        return existing == null ? replica : null;
    }

    private boolean isBuried(GroupId group, ReplicaId id) {
        Report tombstone = tombstones.get(group);
        return tombstone != null && tombstone.excludes(id);
    }

    private RatisReplica create(GroupId group, ReplicaFolder.Identity identity) {
        return create(group, identity, () -> folderOf(group).create(identity, () -> {}));
    }

    private RatisReplica create(GroupId group, ReplicaFolder.Identity identity, Disk.Step makeFiles) {
        if (!started || closed) {
            throw new IllegalStateException("the replica host is not running");
        }
        try {
            makeFiles.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return add(folderOf(group), identity);
    }

    private RatisReplica add(ReplicaFolder folder, ReplicaFolder.Identity identity) {
        RatisReplica replica = new RatisReplica(context, folder, identity, this::remove);
        replicas.put(folder.group(), replica);
        handles.put(folder.group(), replica.handle());
        return replica;
    }

    /** The one listener runs when any replica hears of another leader. It must not block, nor call a replica. */
    public void onLeaderChange(Runnable listener) {
        leaderListener = listener;
    }

    private void openLater(RatisReplica replica) {
        openers.execute(replica::open);
    }

    private void remove(RatisReplica replica, Report proof) {
        try {
            replica.close(true);
            bury(replica, proof.asTombstone());
        } catch (IOException e) {
            if (DiskRoom.ranOut(e)) {
                context.retrySoon(() -> remove(replica, proof));
            } else {
                context.fail("Cannot remove " + replica.group(), e);
            }
        }
    }

    private synchronized void bury(RatisReplica replica, Report tombstone) throws IOException {
        if (!closed && replica.equals(replicas.get(replica.group()))) {
            LOG.info(
                    "{} has moved from {} to {}",
                    replica.group(),
                    context.node(),
                    ReplicaId.nodesOf(tombstone.members()));
            folderOf(replica.group()).bury(tombstone);
            tombstones.put(replica.group(), tombstone);
            replicas.remove(replica.group());
            // An old disk may have shown an earlier replica of a group that has since come back to this node.
            rejoiner.want(replica.group(), ReplicaId.nodesOf(tombstone.members()));
            handles.remove(replica.group());
        }
    }

    private ReplicaFolder folderOf(GroupId group) {
        return new ReplicaFolder(context.config().folder().resolve(group.toString()), group);
    }

    @Nullable
    RatisReplica replica(GroupId group) {
        return replicas.get(group);
    }

    List<Report> reports(GroupId group) {
        return reports(group, replicas.get(group));
    }

    List<Report> reports(GroupId group, @Nullable RatisReplica replica) {
        Optional<Report> live = Optional.ofNullable(replica).flatMap(RatisReplica::report);
        return Stream.concat(live.stream(), Stream.ofNullable(tombstones.get(group)))
                .toList();
    }

    @Override
    public Map<GroupId, Replica> replicas() {
        return Collections.unmodifiableMap(handles);
    }

    /**
     * Before a planned stop: hands each group that it leads to a follower, so that none needs an election. It waits only a
     * moment, since the followers may be stopping too.
     */
    public void handOverLeaders() {
        CompletableFuture.allOf(replicas.values().stream()
                        .filter(replica -> replica.leadingTerm() != 0)
                        .map(replica -> HostContext.attempt(replica::handOverToBestFollower)
                                .exceptionally(failure -> {
                                    LOG.debug("{} will elect a leader instead", replica.group(), failure);
                                    return null;
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, RatisSettings.QUORUM_SILENCE_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        ticker.shutdownNow();
        scrubber.shutdown();
        custodian.shutdown();
        openers.shutdown();
        context.loaders().close();
        CompletableFuture<?>[] closing = replicas.values().stream()
                .map(replica -> context.runInBackground(() -> replica.close(false)))
                .toArray(CompletableFuture<?>[]::new);
        if (!dispatcher.isShutdown()) {
            CompletableFuture.allOf(closing)
                    .orTimeout(CLOSE_TIMEOUT_S, TimeUnit.SECONDS)
                    .exceptionally(failure -> {
                        LOG.warn("Some replicas did not close cleanly", failure);
                        return null;
                    })
                    .join();
        }
        if (!dispatcher.isShutdown()) {
            dispatcher.execute(workers::shutdown);
            dispatcher.shutdown();
        }
    }
}
