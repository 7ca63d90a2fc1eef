package dev.switchyard.simulator.node;

import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.FeedHost;
import dev.switchyard.core.feed.LaneFeeders;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.simulator.world.World;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a leading partition's {@link LaneFeeders}. */
final class LaneHost implements FeedHost, Feed.Source {
    final LaneFeeders feeders;

    private final Node node;
    private final World world;
    private final PartitionReplica replica;
    private final PartitionState state;
    private final Map<Lane, ModelWorker> workers = new TreeMap<>();
    private final Map<Long, WorkerRun> runs = new TreeMap<>();
    private final Map<Lane, WorkerReport.Stuck> stuck = new TreeMap<>();
    private final ArrayDeque<Runnable> loop = new ArrayDeque<>();
    /** The lanes that have been started since all were told to replay; null if they never were. */
    private @Nullable Set<Lane> replayed;

    LaneHost(Node node, PartitionReplica replica, PartitionState state) {
        this.node = node;
        this.replica = replica;
        this.state = state;
        world = node.machine.world;
        feeders = new LaneFeeders(replica.log.group.value(), this, this);
    }

    List<WorkerRun> runs() {
        return List.copyOf(runs.values());
    }

    void restart(boolean fromOldest) {
        runs().forEach(run -> run.end(null));
        replayed = fromOldest ? new HashSet<>() : null;
    }

    @Override
    public @Nullable Worker want(Lane lane) {
        Build build = node.build(lane.version());
        if (build == null) {
            return null;
        }
        return workers.compute(
                lane, (same, old) -> old != null && old.isCurrent() ? old : new ModelWorker(node, lane, build, runs));
    }

    @Override
    public void setStuck(Lane lane, WorkerReport.@Nullable Stuck event) {
        if (event == null) {
            node.stuck.remove(lane, stuck.remove(lane));
        } else {
            stuck.put(lane, event);
            node.stuck.put(lane, event);
        }
    }

    @Override
    public void offer(Commit chunk) {
        replica.ledger.offer(chunk);
    }

    @Override
    public boolean hasRoom() {
        return replica.ledger.hasRoom();
    }

    @Override
    public long nowMs() {
        return world.nowMs();
    }

    @Override
    public long newAttempt() {
        return world.random.nextLong();
    }

    @Override
    public boolean replaysAll(Lane lane) {
        return replayed != null && replayed.add(lane);
    }

    @Override
    public PartitionState state() {
        return state;
    }

    /** In their order, which the world's timers need not keep. */
    @Override
    public void onLoop(Runnable task) {
        loop.add(task);
        if (loop.size() == 1) {
            node.machine.after(0, () -> {
                for (; !loop.isEmpty(); loop.remove()) {
                    loop.element().run();
                }
            });
        }
    }

    @Override
    public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed) {
        node.machine.after(world.hopMs(), () -> {
            if (fromIndex > replica.trimmedIndex()) {
                found.accept(replica.entriesFrom(fromIndex, maxBytes));
            } else {
                failed.run();
            }
        });
    }
}
