package dev.switchyard.server.partition;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.control.balance.FollowersOnly;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.inbox.Delivery;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.ParkingRoom;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Waits;
import dev.switchyard.protocol.Widths;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.NewLogs;
import dev.switchyard.server.ingest.refused.LedLists;
import dev.switchyard.server.ingest.refused.ListRoom;
import dev.switchyard.server.ingest.refused.ReplicaLists;
import dev.switchyard.server.ledger.CommitSender;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.runtime.DiskSpace;
import dev.switchyard.server.runtime.IdentityRoom;
import dev.switchyard.server.runtime.JudgingTime;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.server.runtime.StrainGauge;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.server.worker.Workers;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The partition replicas on one node, and the threads that they share. */
public final class Partitions implements PartitionIngress, LedLists, AutoCloseable {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /**
     * The kernel shares a busy core by thread. With a single loop, a new leader's backlog would get one share, and wait
     * behind every other replica's entries.
     */
    private static final int LOOPS = Math.max(8, Math.min(16, CORES));

    private static final long RECORDING_WAIT_MS = 2_000;

    private static final long LEDGER_WAIT_MS = 1_000;
    /** A worker that keeps up is a tick or two behind. */
    private static final long LAGGING_S = 3;
    /** Longer than most pauses of the collector. */
    private static final long QUEUED_MS = 100;

    private static final long ROOM_OF_EACH_LIST_BYTES = 512L << 20;

    /** What every partition on a node uses. */
    record Shared(
            String name,
            Settings settings,
            IdentityKey key,
            ClusterLink link,
            GroupCaller caller,
            DiskSpace disk,
            TimelineFeed timeline,
            Workers workers,
            CommitSender sender,
            RemoteLedger ledger,
            LastingFailures failures,
            SideWorkers sideWorkers,
            Executor readers,
            Executor background,
            Executor syncer,
            LongMemory longMemory,
            AtomicInteger leading,
            WarmUp warmUp,
            WorkerWarmUp workerWarmUp,
            ParkingRoom parking,
            JudgingTime judging) {}

    private CompletableFuture<Void> dropping = CompletableFuture.completedFuture(null);

    private final ListRoom listRoom;
    private final Path folder;
    private final StrainGauge gauge;
    private final Inheritance inheritance;

    private final Shared shared;
    private final RunHelpers helpers;
    private final List<Loop> loops;
    private final ExecutorService readers = Pools.start("log-reader");
    private final ExecutorService background = Pools.start("identities");
    /** One thread, so that the logs' own syncs never queue behind many. */
    private final ExecutorService syncer = Pools.start("syncer", 1, Thread.NORM_PRIORITY);

    private final ExecutorService dropper = Pools.start("list-room", 1, Thread.NORM_PRIORITY);
    private final Map<Integer, PartitionMachine> machines = new ConcurrentHashMap<>();
    private final AtomicInteger opened = new AtomicInteger();
    private final Overdraft overdraft = new Overdraft();
    private final AtomicLong heldBytes = new AtomicLong();
    private final long maxHeldBytes = Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 16);

    public Partitions(
            Path folder,
            NodeConfig config,
            ClusterLink link,
            GroupCaller caller,
            Clock wall,
            DiskSpace disk,
            StrainGauge gauge,
            WarmUp warmUp,
            Workers workers,
            CommitSender sender,
            RemoteLedger ledger,
            LastingFailures failures,
            MemoryBudget memory) {
        this.folder = folder;
        this.gauge = gauge;
        listRoom = new ListRoom(ROOM_OF_EACH_LIST_BYTES, failures);

        Charter charter = config.charter();
        IdentityKey key = new IdentityKey(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow());
        helpers = new RunHelpers(key, CORES);
        TimelineFeed timeline = new TimelineFeed(config.self().name(), wall, link::latestRealTimeMs);
        inheritance = Inheritance.of(charter, ledger);
        AtomicInteger leading = new AtomicInteger();
        WorkerWarmUp workerWarmUp = new WorkerWarmUp(workers, link, () -> leading.get() > 0);
        warmUp.include(workerWarmUp::isRunning);
        shared = new Shared(
                config.self().name(),
                charter.settings(),
                key,
                link,
                caller,
                disk,
                timeline,
                workers,
                sender,
                ledger,
                failures,
                workers.side(link, readers),
                readers,
                background,
                syncer,
                new LongMemory(inheritance, maxHeldBytes / 4),
                leading,
                warmUp,
                workerWarmUp,
                Parking.room(memory, machines.values(), listRoom),
                gauge.judging());
        loops = IntStream.range(0, LOOPS).mapToObj(i -> new Loop("partitions")).toList();
    }

    public ReplicatedMachine machine(int partition, Replica replica) {
        Loop loop = loops.get(opened.getAndIncrement() % loops.size());
        PartitionMachine machine = new PartitionMachine(
                partition,
                folder.resolve(GroupId.partition(partition).toString()),
                folder.resolveSibling("refusals")
                        .resolve(GroupId.partition(partition).toString()),
                replica,
                loop,
                shared,
                closed -> machines.remove(partition, closed));
        machines.put(partition, machine);
        return machine;
    }

    /** See {@link NewLogs#seed}. */
    public void seed(int log, LogCount split, Routing all, Consumer<Replica.SnapshotWriter> found) {
        PartitionMachine parent = machines.get(split.parentOf(log));
        if (parent != null) {
            parent.bequeath(split, all, found);
        }
    }

    public void timelineChanged() {
        shared.workerWarmUp.look();
        // Live events do not wait for it, and are flagged as if they may have counted until it is known.
        var unused = inheritance.learn();
        shared.timeline.update(
                shared.link.fedTimeline(),
                shared.link.hold(),
                () -> machines.values().forEach(PartitionMachine::wake));
    }

    @Override
    public CompletableFuture<Verdicts> submit(int partition, Bytes events) {
        return submit(partition, events, Intake.LIVE);
    }

    /**
     * For an encoded {@link Delivery}. A full log takes it while its {@link Overdraft} lasts. After that, one whose followers' disks
     * are full leaves it in the inbox, and any other has the inbox stop storing, and takes only what is due.
     */
    public CompletableFuture<Verdicts> deliver(int partition, Bytes encoded) {
        Delivery delivery = Delivery.decode(partition, encoded);
        PartitionMachine machine = leading(partition);
        if (machine == null) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        }
        boolean disksAreFull = machine.followersLackRoom();
        if (!disksAreFull && !isFull(partition)) {
            overdraft.settle(partition);
        } else if (!overdraws(partition, encoded.length(), disksAreFull) && (disksAreFull || !delivery.due())) {
            return CompletableFuture.completedFuture(
                    Verdicts.of(disksAreFull ? Verdicts.Outcome.OVERLOADED : Verdicts.Outcome.NO_ROOM));
        }
        return submit(partition, Delivery.datedIn(encoded), delivery.events(), delivery.intake());
    }

    private boolean overdraws(int partition, int bytes, boolean disksAreFull) {
        long limitBytes = disksAreFull || shared.disk.isLow()
                ? Overdraft.ofDisk(shared.disk.report().reserveBytes())
                : Overdraft.ofMemory(shared.disk.totalBytes());
        return overdraft.tryTake(partition, bytes, limitBytes, this::leads);
    }

    /** For the events of an archive. */
    public CompletableFuture<Verdicts> restore(int partition, long tickS, Bytes events) {
        return submit(partition, new Encoder().putVarint(tickS).putRaw(events).bytes(), Intake.ARCHIVED);
    }

    /** As {@link #submit}, for events that may be too late. Its answer waits a little for their adjustments to show. */
    CompletableFuture<Verdicts> backfill(int partition, Bytes events, Intake intake) {
        PartitionMachine machine = machines.get(partition);
        CompletableFuture<Void> checked = machine == null ? null : machine.checkForLostEntries();
        if (checked == null) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        }
        return checked.thenCompose(done -> inheritance.learn())
                .orTimeout(LEDGER_WAIT_MS, TimeUnit.MILLISECONDS)
                .handle((learned, failure) -> failure == null)
                .thenCompose(known ->
                        known ? submit(partition, events, intake) : submitOnlyTimely(partition, events, intake))
                .thenCompose(verdicts -> IntStream.range(0, verdicts.codes().length)
                                .anyMatch(event -> verdicts.get(event) == Verdict.ADJUSTED)
                        ? whenPassed(partition)
                                .completeOnTimeout(null, RECORDING_WAIT_MS, TimeUnit.MILLISECONDS)
                                .thenApply(recorded -> verdicts)
                        : CompletableFuture.completedFuture(verdicts));
    }

    private CompletableFuture<Verdicts> submitOnlyTimely(int partition, Bytes events, Intake intake) {
        return intake == Intake.BACKFILL && inheritance.throughS() != Long.MAX_VALUE
                ? submit(partition, events, Intake.BACKFILL_LATER)
                : CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED));
    }

    private CompletableFuture<Verdicts> submit(int partition, Bytes events, Intake intake) {
        return submit(partition, events, events, intake);
    }

    /** @param bare the events without what their intake puts before them */
    private CompletableFuture<Verdicts> submit(int partition, Bytes events, Bytes bare, Intake intake) {
        PartitionMachine machine = machines.get(partition);
        if (machine == null || !machine.isLeading()) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        }
        Intake possible = intake.isFromInbox()
                ? intake
                : machine.followersLackRoom()
                        ? Intake.RESENDS_AT_TICK
                        : isFull(partition) ? Intake.RESENDS_ONLY : intake;
        if (possible.lacksRoom() && intake == Intake.ARCHIVED) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NO_ROOM));
        }
        if (heldBytes.get() > maxHeldBytes) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED));
        }
        // A log's load must not depend on how many of its runs come packed, or it would change with its leader's place.
        int bytes = intake == Intake.LIVE || intake.isFromInbox() ? PackedRun.weight(bare) : events.length();
        heldBytes.addAndGet(bytes);
        long askedMs = Loop.nowMs();
        gauge.asked(partition, bytes);
        CompletableFuture<Verdicts> reply = new CompletableFuture<>();
        PreparedRun prepared = intake == Intake.ARCHIVED ? null : helpers.prepare(partition, bare);
        machine.submit(events, prepared, possible, verdicts -> {
            if (prepared != null) {
                helpers.answered(prepared, verdicts.outcome());
            }
            heldBytes.addAndGet(-bytes);
            // A log that is full is not slow, and moving its leader would not help.
            if (verdicts.outcome() == Verdicts.Outcome.JUDGED || verdicts.outcome() == Verdicts.Outcome.NO_ROOM) {
                gauge.judged(possible == Intake.RESENDS_AT_TICK ? 0 : Loop.nowMs() - askedMs);
            }
            Waits waits = verdicts.waits();
            reply.complete(waits == null ? verdicts : verdicts.with(waits.between(askedMs, Loop.nowMs())));
        });
        return reply;
    }

    @Override
    public CompletableFuture<ReplicaLists.View> listsOf(int log) {
        PartitionMachine machine = machines.get(log);
        return machine == null
                ? CompletableFuture.failedFuture(new RpcException(RpcException.Kind.NOT_LEADER, "the log has moved"))
                : machine.lists();
    }

    @Override
    public CompletableFuture<Verdicts> append(int log, RefusalRun run) {
        PartitionMachine machine = machines.get(log);
        if (machine == null || !machine.isLeading()) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        }
        return machine.followersLackRoom() || shared.disk.isLow()
                ? CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.NO_ROOM))
                : machine.keep(run);
    }

    public void dropOldRefusals() {
        if (!dropping.isDone()) {
            return;
        }
        Map<ReplicaLists, Long> forgottenS = new HashMap<>();
        for (PartitionMachine machine : machines.values()) {
            ReplicaLists lists = machine.heldLists();
            if (lists != null) {
                forgottenS.put(lists, machine.identities().forgottenThroughS());
            }
        }
        dropping = CompletableFuture.runAsync(() -> listRoom.fit(forgottenS), dropper);
    }

    /** Whether it has no room for new identities. */
    boolean isFull(int partition) {
        return shared.disk.isLow() || shared.link.isOnFullNode(GroupId.partition(partition));
    }

    /** For the slow reads of its replicas' files. */
    Executor background() {
        return background;
    }

    public boolean leads(int partition) {
        return leading(partition) != null;
    }

    /** Completes {@code rows} with the answer from a partition that this node holds. */
    public void recompute(Replay replay, CompletableFuture<Bytes> rows) {
        shared.sideWorkers
                .lease(replay.build(), rows)
                .thenAccept(worker -> machine(replay.partition()).recompute(worker, replay, rows))
                .exceptionally(error -> {
                    rows.completeExceptionally(error);
                    return null;
                });
    }

    /** Fails unless the partition's log holds every event from this time on. */
    public CompletableFuture<Void> requireLogFrom(int partition, long timeS) {
        return machine(partition).requireLogFrom(timeS);
    }

    /** Completes once the ledger has every backfill that is in the partition's log now. It may never. With a bucket, only that one's backfills count. */
    public CompletableFuture<Void> whenRecorded(int partition, OptionalInt bucket, boolean urgent) {
        return whenBackfills(partition, (feeder, recorded) -> feeder.whenRecorded(bucket, urgent, recorded));
    }

    /** As {@link #whenRecorded}, for all the buckets that are not held. */
    public CompletableFuture<Void> whenPassed(int partition) {
        return whenBackfills(partition, BackfillFeeder::whenPassed);
    }

    public CompletableFuture<List<WaitingBackfills>> waitingBackfills(int partition) {
        return whenBackfills(partition, BackfillFeeder::listWaiting);
    }

    private <T> CompletableFuture<T> whenBackfills(
            int partition, BiConsumer<BackfillFeeder, CompletableFuture<T>> await) {
        PartitionMachine machine = machines.get(partition);
        return machine == null ? new CompletableFuture<>() : machine.whenBackfills(await);
    }

    public CompletableFuture<LogDue> due(int partition, int logs) {
        return machine(partition).ask((state, identities) -> LogDue.of(state, shared.settings(), logs));
    }

    public CompletableFuture<Widths> widths(int partition) {
        return machine(partition).ask((state, identities) -> state.routing().widths());
    }

    Shared shared() {
        return shared;
    }

    /** Null unless this node leads it. */
    @Nullable
    PartitionMachine leading(int partition) {
        PartitionMachine machine = machines.get(partition);
        return machine != null && machine.isLeading() ? machine : null;
    }

    PartitionMachine machine(int partition) {
        return Objects.requireNonNull(machines.get(partition), "the log has moved");
    }

    /** One of the counts, over all replicas. */
    public long identities(ToLongFunction<IdentityCounts> count) {
        return machines.values().stream()
                .map(PartitionMachine::identities)
                .mapToLong(count)
                .sum();
    }

    /** Sees whether the identities fit, and tells the stores what to keep. */
    public void fit(IdentityRoom room) {
        // In this order, so that the retention is no older than the time.
        long heardS = shared.link.timeline().timeS();
        long rememberS = Math.max(shared.link.retention().rememberS(), shared.settings.latenessS());
        List<IdentityCounts> stores =
                machines.values().stream().map(PartitionMachine::identities).toList();
        Heartbeat.Disk disk = shared.disk.report();
        var stocks =
                new LogStocks(rememberS, shared.link.retention().keptLogS(shared.settings), shared.settings.flushS());
        Map<GroupId, Growth.Log> logs = new HashMap<>();
        machines.forEach((number, machine) ->
                logs.put(GroupId.partition(number), stocks.of(machine, disk.bytesOf(GroupId.partition(number)))));
        room.look(
                new IdentityRoom.Held(
                        stores.stream().map(IdentityCounts::holdings).toList(),
                        stores.stream().map(IdentityCounts::use).toList(),
                        stores.stream().mapToLong(IdentityCounts::stored).sum(),
                        shared.longMemory.inheritedThroughS(),
                        FollowersOnly.nodes(shared.link.placement()).contains(shared.name),
                        logs,
                        shared.link.timeline().routing().clusterVersion() >= ClusterVersion.THIRD),
                rememberS,
                disk.low() ? 0 : disk.freeBytes() - disk.reserveBytes());
        shared.longMemory.allow(new Allowance(rememberS, heardS, room.share()));
        machines.values().forEach(PartitionMachine::fitRoomSoon);
    }

    public long parkedBytes() {
        return shared.parking.usedBytes().getAsLong();
    }

    /** Whether a lane that windows wait for is behind, in any partition that this node leads. */
    public boolean ownersLag() {
        return machines.values().stream().anyMatch(machine -> machine.ownersLagS() >= LAGGING_S);
    }

    /** Whether events have waited long for a partition's loop since the last call. */
    public boolean runsHaveQueued() {
        return machines.values().stream()
                        .mapToLong(PartitionMachine::takeLongestQueuedMs)
                        .max()
                        .orElse(0)
                >= QUEUED_MS;
    }

    /** How far the slowest lane is behind in any partition that this node leads. */
    public long heldS() {
        return machines.values().stream()
                .mapToLong(PartitionMachine::heldS)
                .max()
                .orElse(0);
    }

    @Override
    public void close() {
        loops.forEach(Loop::close);
        readers.shutdownNow();
        background.shutdownNow();
        syncer.shutdownNow();
        dropper.shutdownNow();
        shared.longMemory.close();
    }
}
