package dev.switchyard.simulator.node;

import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.RunListener;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands for one lane's process with one build. After a patch, an owner's lives on for the handover. */
final class ModelWorker implements Worker {
    final Build build;

    private final Node node;
    /** Null for a side worker, which keeps its build. */
    private final @Nullable Lane lane;

    private final Map<Long, WorkerRun> runs;
    /** Often so few that feeds must wait, and catch up from the stored log. */
    private final int maxUncreditedBytes;

    private final boolean busy;

    private long diesAtMs = Long.MAX_VALUE;

    /** It keeps its open runs in the map, by attempt. */
    ModelWorker(Node node, @Nullable Lane lane, Build build, Map<Long, WorkerRun> runs) {
        this.node = node;
        this.lane = lane;
        this.build = build;
        this.runs = runs;
        busy = node.machine.world.chance(0.3);
        maxUncreditedBytes = node.machine.world.oneOf(List.of(6_000, 60_000, 6_000_000));
    }

    private boolean lives() {
        if (lane == null) {
            return true;
        }
        long nowMs = node.machine.world.nowMs();
        Build current = node.build(lane.version());
        if (!build.equals(current)) {
            diesAtMs = Math.min(diesAtMs, current == null || lane.shadow() ? nowMs : nowMs + Build.HANDOVER_MS);
        }
        return nowMs < diesAtMs;
    }

    boolean isCurrent() {
        return lives() && diesAtMs == Long.MAX_VALUE;
    }

    @Override
    public void open(Task task, Checkpoint from, RunListener listener) {
        Checkpoint sent = Checkpoint.decode(from.encode());
        runs.put(task.attempt(), new WorkerRun(node, task, build, sent, listener, this::lives));
    }

    @Override
    public void feed(long attempt, List<LogEntry> entries) {
        Objects.requireNonNull(runs.get(attempt)).feed(entries);
    }

    @Override
    public void mark(long attempt) {
        Objects.requireNonNull(runs.get(attempt)).mark();
    }

    @Override
    public void close(long attempt) {
        Objects.requireNonNull(runs.remove(attempt)).close();
    }

    @Override
    public boolean isBusy() {
        return busy;
    }

    @Override
    public int maxUncreditedBytes() {
        return maxUncreditedBytes;
    }
}
