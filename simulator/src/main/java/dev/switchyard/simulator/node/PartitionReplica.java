package dev.switchyard.simulator.node;

import dev.switchyard.core.Log;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.control.Charter;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.partition.Cadence;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Deferred;
import dev.switchyard.core.partition.ParkingRoom;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts {@link PartitionState} and, while it leads, {@link PartitionLeader} and a run for each busy lane. */
public final class PartitionReplica extends Replica<PartitionReplica.Snapshot> {
    private static final long LINGER_MS = 100;

    public record Snapshot(Bytes checkpoint, MemoryIdentities identities) {}

    final CommitSender sender;
    private final Node node;
    private final int partition;
    private final Settings settings;
    private final IdentityKey key;
    private final Map<Lane, WorkerRun> runs = new TreeMap<>();
    private MemoryIdentities identities;
    private PartitionState state;
    private @Nullable PartitionLeader leader;
    private @Nullable BackfillHost backfills;
    private long timerAtMs = Long.MAX_VALUE;
    private boolean replayAll;

    PartitionReplica(Node node, ModelLog<Snapshot> log) {
        super(node.machine, log);
        this.node = node;
        Charter charter = node.cluster.charter;
        partition = log.group.value();
        sender = node.senderFor(partition);
        settings = charter.settings();
        key = new IdentityKey(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow());
        identities = new MemoryIdentities(world);
        state = stateFrom(Checkpoint.START);
        node.onTimeline(this::poll);
    }

    @Override
    protected void restore(@Nullable Snapshot snapshot, boolean ownDisk) {
        leader = null;
        endBackfills();
        runs.clear();
        timerAtMs = Long.MAX_VALUE;
        MemoryIdentities stored = snapshot == null ? new MemoryIdentities(world) : snapshot.identities;
        identities = (ownDisk && world.chance(0.7) ? identities : stored).through(Long.MAX_VALUE);
        Checkpoint from = snapshot == null ? Checkpoint.START : Checkpoint.decode(snapshot.checkpoint);
        state = stateFrom(from);
    }

    /** Replicas keep none, some or all of their parked events, and workers must reach the same commits from each. */
    private PartitionState stateFrom(Checkpoint from) {
        long keptBytes = List.of(0L, 1_000L, Long.MAX_VALUE).get(world.random.nextInt(3));
        return new PartitionState(settings, key, identities, from, List.of(), ParkingRoom.keeping(keptBytes));
    }

    @Override
    protected void apply(long index, Bytes entry) {
        state.apply(index, entry);
        runs.values().forEach(WorkerRun::wake);
        if (backfills != null) {
            backfills.poll();
        }
        poll();
        Checkpoint point = state.takeTrimPoint(2 * settings.flushS());
        if (point != null) {
            trim(point.index(), new Snapshot(point.encode(), identities.through(point.index())));
        }
    }

    @Override
    protected void lead(Log appender) {
        leader = state.lead(
                partition,
                (entry, onDoubt) -> appender.append(entry, () -> {
                    onDoubt.run();
                    poll();
                }),
                world.random.nextLong());
        backfills = new BackfillHost(node, this, state, leader);
        sender.subscribe(partition, this);
        poll();
    }

    @Override
    protected void follow() {
        leader = null;
        endBackfills();
        sender.unsubscribe(partition);
        runs.values().forEach(WorkerRun::close);
        runs.clear();
        state.follow();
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
            searchFor(leader, leader.backfill(events, machine.wallMs(), world.nowMs(), reply));
        } else {
            searchFor(leader, leader.submit(events, machine.wallMs(), world.nowMs(), reply));
        }
    }

    /** Other runs are judged, and identities are forgotten, while a run waits for the disk. */
    private void searchFor(PartitionLeader asked, @Nullable Deferred run) {
        if (run != null) {
            machine.after(world.chance(0.9) ? world.between(0, 20) : world.between(0, 1500), () -> {
                run.search().run();
                if (asked.equals(leader)) {
                    searchFor(asked, asked.resume(run, machine.wallMs(), world.nowMs()));
                } else {
                    run.reply().accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
                }
            });
        }
        poll();
    }

    private void poll() {
        long dueMs =
                leader == null ? Long.MAX_VALUE : leader.poll(node.timeline(), Cadence.of(LINGER_MS), world.nowMs());
        if (dueMs < timerAtMs) {
            timerAtMs = dueMs;
            machine.after(dueMs - world.nowMs(), () -> {
                if (timerAtMs == dueMs) {
                    timerAtMs = Long.MAX_VALUE;
                    poll();
                }
            });
        }
    }

    /** Takes the cursors as they stood after those chunks were offered. */
    void answered(Cursors cursors, List<Commit> offered) {
        if (leader == null) {
            return;
        }
        List<Cursors.Cursor> toFeed = cursors.toFeed();
        runs.forEach((lane, run) -> {
            if (toFeed.stream()
                    .noneMatch(cursor -> cursor.lane().equals(lane) && !run.wasTurnedDown(offered, cursor.tickS()))) {
                run.close();
            }
        });
        runs.values().removeIf(WorkerRun::isOver);
        for (Cursors.Cursor cursor : toFeed) {
            if (!runs.containsKey(cursor.lane())) {
                start(cursor.lane(), replayAll ? state.oldestS() : cursor.tickS());
            }
        }
        replayAll = false;
        leader.allowTrimBefore(
                Math.min(cursors.settledS(), cursors.timeS() - node.retention().logS()));
    }

    private void start(Lane lane, long cursorS) {
        Build build = node.build(lane.version());
        Checkpoint from = state.checkpointFor(cursorS);
        if (build != null && from != null) {
            Task task = new Task(lane, partition, cursorS, world.random.nextLong(), null);
            runs.put(lane, new WorkerRun(node, this, task, build, Checkpoint.decode(from.encode())));
        }
    }

    /** Starts its workers again. If {@code fromOldest}, they send every commit of the retained log again. */
    public void restartWorkers(boolean fromOldest) {
        runs.values().forEach(WorkerRun::close);
        replayAll = fromOldest;
    }

    /** Stalls its workers, with nobody noticing. */
    public void stallWorkers(long forMs) {
        runs.values().forEach(run -> run.stall(forMs));
    }

    /** Stalls its workers and replaces them. When they wake, they go on sending commits for a while. */
    public void abandonWorkers(long wakeAfterMs, long liveOnMs) {
        for (WorkerRun zombie : runs.values()) {
            zombie.stall(wakeAfterMs);
            machine.every(500, () -> !zombie.isOver(), zombie::wake);
            machine.after(wakeAfterMs + liveOnMs, zombie::close);
        }
        runs.clear();
    }
}
