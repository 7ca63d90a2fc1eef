package dev.switchyard.simulator.node;

import dev.switchyard.core.Log;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.feed.CommitLine;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.inbox.Delivery;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.partition.Cadence;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Deferred;
import dev.switchyard.core.partition.IdentityLookup;
import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.core.partition.Inheritance;
import dev.switchyard.core.partition.Inquiry;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.ParkingRoom;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.transport.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Hosts {@link PartitionState} and, while it leads, {@link PartitionLeader} and its lanes. */
public final class PartitionReplica extends Replica<PartitionReplica.Snapshot> {
    private static final long LINGER_MS = 100;
    private static final long PARKING_BYTES = 1 << 30;

    public record Snapshot(Bytes checkpoint, IdentityDisk.Saved identities) {}

    final LedgerLine ledger;
    private final Node node;
    private final int partition;
    private final Settings settings;
    private final IdentityKey key;
    private final IdentityDisk disk;
    private PartitionState state;
    private @Nullable IdentityStore identities;
    private @Nullable PartitionLeader leader;
    private @Nullable BackfillHost backfills;
    private final Alarm alarm = new Alarm(machine, this::poll);
    private long electedAtIndex;
    private @Nullable LaneHost lanes;
    private CommitLine.@Nullable Subscriber subscriber;
    /** The first snapshot that it was given, if its log split from another. */
    private @Nullable Snapshot seed;

    PartitionReplica(Node node, ModelLog<Snapshot> log) {
        super(node.machine, log);
        this.node = node;
        Charter charter = node.cluster.charter;
        partition = log.group.value();
        ledger = node.lineFor(partition);
        settings = charter.settings();
        key = new IdentityKey(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow());
        LongSupplier inheritedThroughS =
                () -> charter.awaitsRestore() ? node.gateway().inheritance.throughS() : Long.MIN_VALUE;
        disk = world.files == null
                ? new MemoryIdentities.Disk(world, inheritedThroughS)
                : new RealIdentityDisk(machine, settings, world.files, inheritedThroughS);
        state = stateFrom(null, false);
        node.onTimeline(this::poll);
    }

    @Override
    protected void restore(@Nullable Snapshot snapshot, boolean ownDisk) {
        leader = null;
        endBackfills();
        endLanes();
        alarm.clear();
        state = stateFrom(snapshot, ownDisk && world.chance(0.7));
    }

    /** Founds it from its parent on this node. Once the split is over, it copies a peer's snapshot as an empty disk does. */
    void inherit() {
        Births births = node.cluster.births();
        seed = births != null && births.includes(log.group)
                ? fromParent(births.count())
                : node.cluster.partitions.get(partition).stream()
                        .map(peer -> peer.seed)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        if (seed != null) {
            found(seed);
        }
    }

    private @Nullable Snapshot fromParent(LogCount split) {
        PartitionReplica parent = node.cluster.partitions.get(split.parentOf(partition)).stream()
                .filter(each -> each.node.equals(node))
                .findAny()
                .orElseThrow();
        Routing all = node.timeline().routing();
        Inheritance left = all.logs(settings) == split.logs() ? parent.state.inheritance(split, all) : null;
        return left == null ? seed : new Snapshot(left.start().encode(), parent.disk.save(left.identitiesThrough()));
    }

    /** Replicas keep none, some or all of their parked events, and workers must reach the same commits from each. */
    private PartitionState stateFrom(@Nullable Snapshot snapshot, boolean cached) {
        Checkpoint from = snapshot == null ? Checkpoint.START : Checkpoint.decode(snapshot.checkpoint);
        identities = disk.open(snapshot == null ? null : snapshot.identities, appliedIndex(), cached);
        long keptBytes = List.of(0L, 1_000L, Long.MAX_VALUE).get(world.random.nextInt(3));
        ParkingRoom room = new ParkingRoom(
                PARKING_BYTES,
                () -> node.parkingIsFull ? PARKING_BYTES : 0,
                () -> keptBytes,
                () -> Long.MAX_VALUE,
                tenant -> {},
                tenant -> {},
                tenant -> false,
                node.vouchers);
        return new PartitionState(settings, key, identities, from, List.of(), room);
    }

    @Override
    protected void apply(long index, Bytes entry) {
        long previousIndex = state.index();
        state.apply(index, entry);
        state.askSuccessorsIfDue(partition, new FormerLogCalls(node.cluster, machine));
        if (lanes != null) {
            lanes.feeders.applied(previousIndex, index, entry);
        }
        if (backfills != null) {
            backfills.poll();
        }
        poll();
        Checkpoint point = state.takeTrimPoint(2 * settings.flushS());
        if (point != null) {
            trim(point.index(), new Snapshot(point.encode(), disk.save(point.index())));
        }
    }

    @Override
    protected void lead(Log appender) {
        electedAtIndex = log.lastIndex();
        leader = state.lead(
                partition,
                (entry, onDoubt) -> appender.append(entry, () -> {
                    onDoubt.run();
                    poll();
                }),
                world.random.nextLong());
        backfills = new BackfillHost(node, this, state, leader);
        endLanes();
        LaneHost led = new LaneHost(node, this, state);
        lanes = led;
        subscriber = (cursors, offered) -> led.onLoop(() -> answered(led, cursors, offered));
        ledger.line().subscribe(partition, subscriber);
        poll();
    }

    @Override
    protected void follow() {
        leader = null;
        endBackfills();
        endLanes();
        state.follow();
    }

    private void endLanes() {
        if (lanes != null && subscriber != null) {
            ledger.line().unsubscribe(partition, subscriber);
            lanes.feeders.close();
            lanes = null;
        }
    }

    private void endBackfills() {
        if (backfills != null) {
            backfills.close();
            backfills = null;
        }
    }

    public void submit(Bytes events, boolean backfill, Consumer<Verdicts> reply) {
        if (leader == null) {
            reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        } else if (backfill) {
            var unused = node.gateway()
                    .late
                    .backfills
                    .judge(partition, events, Intake.BACKFILL)
                    .whenComplete((verdicts, failure) -> machine.after(0, () -> {
                        if (failure != null) {
                            throw new IllegalStateException("a backfill failed", failure);
                        }
                        reply.accept(verdicts);
                    }));
        } else {
            searchFor(leader, leader.submit(events, machine.wallMs(), world.nowMs(), reply));
        }
    }

    void deliver(Delivery delivery, Consumer<Verdicts> reply) {
        if (leader == null) {
            reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        } else if (node.takesOnlyDueEvents && !delivery.due()) {
            reply.accept(Verdicts.of(Verdicts.Outcome.NO_ROOM));
        } else {
            searchFor(
                    leader, leader.submit(delivery.dated(), delivery.intake(), machine.wallMs(), world.nowMs(), reply));
        }
    }

    void submitLate(Bytes events, Intake intake, Consumer<Verdicts> reply) {
        var unused = node.gateway()
                .inheritance
                .learn()
                .whenComplete((known, failure) -> machine.after(0, () -> {
                    if (failure != null || leader == null) {
                        reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
                    } else {
                        searchFor(leader, leader.submit(events, intake, machine.wallMs(), world.nowMs(), reply));
                    }
                }));
    }

    void keep(RefusalRun run, Consumer<Verdicts> reply) {
        if (leader == null) {
            reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        } else {
            leader.keep(run, world.nowMs(), reply);
            poll();
        }
    }

    IdentityStore identities() {
        return Objects.requireNonNull(identities);
    }

    /** Other runs are judged, and identities are forgotten, while a run waits for the disk. */
    private void searchFor(PartitionLeader asked, @Nullable Deferred run) {
        if (run != null) {
            Runnable resume = () -> {
                if (asked.equals(leader)) {
                    searchFor(asked, asked.resume(run, machine.wallMs(), world.nowMs()));
                } else {
                    run.reply().accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
                }
            };
            if (run.search() instanceof Inquiry inquiry) {
                inquiry.ask(new FormerLogCalls(node.cluster, machine), resume);
            } else {
                search(run.search(), resume);
            }
        }
        poll();
    }

    private void search(IdentityLookup.Search search, Runnable then) {
        machine.after(world.chance(0.9) ? world.between(0, 20) : world.between(0, 1500), () -> {
            search.run();
            then.run();
        });
    }

    void recall(Recall question, IdentityLookup.@Nullable Search finished, Consumer<Bytes> reply) {
        PartitionLeader asked = leader;
        IdentityLookup.Search search = asked == null ? null : state.recall(question, finished, reply);
        if (search != null) {
            search(search, () -> {
                if (Objects.equals(asked, leader)) {
                    recall(question, search, reply);
                }
            });
        }
    }

    private void poll() {
        long dueMs = leader == null
                ? Long.MAX_VALUE
                : leader.poll(node.hold().allowed(node.timeline(), partition), Cadence.of(LINGER_MS), world.nowMs());
        alarm.ringBy(dueMs);
    }

    private void answered(LaneHost asker, Cursors cursors, List<Commit> offered) {
        if (leader != null && asker.equals(lanes)) {
            asker.feeders.answered(cursors, offered);
            leader.allowTrimBefore(Math.min(cursors.settledS(), node.logKeptAfterS(cursors.timeS())));
        }
    }

    /** As Raft says of a leader: once it has applied all that earlier leaders committed. */
    boolean isReady() {
        return isLeading() && appliedIndex() >= electedAtIndex;
    }

    CompletableFuture<Void> confirmLeading() {
        CompletableFuture<Void> leads = new CompletableFuture<>();
        confirmLeading(
                () -> leads.complete(null), () -> leads.completeExceptionally(new IllegalStateException("in doubt")));
        return leads;
    }

    PartitionState state() {
        return state;
    }

    /** Null unless it leads. */
    @Nullable
    BackfillHost backfills() {
        return backfills;
    }

    /** In a side worker, which no patch ends. */
    void replay(Replay replay, Recomputation.Gatherer gatherer, CompletableFuture<Bytes> rows) {
        if (lanes == null || node.deadWorkers.contains(replay.version())) {
            rows.completeExceptionally(new RpcException(RpcException.Kind.FAILED, "its worker died"));
        } else {
            Recomputation.start(
                    lanes,
                    new ModelWorker(node, null, replay.build(), new HashMap<>()),
                    replay,
                    world.random.nextLong(),
                    task -> machine.after(100, task),
                    gatherer,
                    rows);
        }
    }

    /** Applied entries, up to the one that reaches so many bytes. */
    List<LogEntry> entriesFrom(long fromIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (long index = fromIndex, bytes = 0; index <= appliedIndex() && bytes < maxBytes; index++) {
            entries.add(new LogEntry(index, log.get(index)));
            bytes += log.get(index).length();
        }
        return entries;
    }

    private List<WorkerRun> runs() {
        return lanes == null ? List.of() : lanes.runs();
    }

    /** Starts its workers again. If {@code fromOldest}, they send every commit of the retained log again. */
    public void restartWorkers(boolean fromOldest) {
        if (lanes != null) {
            lanes.restart(fromOldest);
        }
    }

    /** Stalls its workers, with nobody noticing. */
    public void stallWorkers(long forMs) {
        runs().forEach(run -> run.stall(forMs));
    }

    /** Stalls its workers and replaces them. When they wake, they go on sending commits for a while. */
    public void abandonWorkers(long wakeAfterMs, long liveOnMs) {
        for (WorkerRun zombie : runs()) {
            zombie.stall(wakeAfterMs);
            zombie.abandon(this);
            machine.after(wakeAfterMs + liveOnMs, () -> zombie.end(null));
        }
    }
}
