package dev.switchyard.simulator.node;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.World;
import java.util.List;
import java.util.Objects;

/** One {@link Computation} over a replica's log, at a worker's own pace. */
final class WorkerRun {
    private static final long STUCK_RETRY_MS = 2000;

    private final Node node;
    private final PartitionReplica source;
    private final Task task;
    private final Build build;
    private final Computation computation;
    private long fedIndex;
    private long stalledUntilMs;
    private boolean awake;
    private boolean over;

    WorkerRun(Node node, PartitionReplica source, Task task, Build build, Checkpoint from) {
        this.node = node;
        this.source = source;
        this.task = task;
        this.build = build;
        Job job = new BillingJob();
        job.configure(build.settings());
        int chunkBytes = node.machine.world.oneOf(List.of(1, 40, Computation.CHUNK_BYTES));
        Settings settings = node.cluster.charter.settings();
        computation = new Computation(settings, task, from, job, build.id(), chunkBytes, source.sender::offer);
        fedIndex = from.index();
        wake();
    }

    void wake() {
        if (!awake && !over) {
            awake = true;
            World world = node.machine.world;
            node.machine.after(Math.max(world.hopMs(), stalledUntilMs - world.nowMs()), this::work);
        }
    }

    private void work() {
        awake = false;
        if (!build.equals(node.build(task.lane().version())) || fedIndex < source.trimmedIndex()) {
            close();
        }
        try {
            while (!over && fedIndex < source.appliedIndex()) {
                fedIndex++;
                computation.apply(fedIndex, source.log.get(fedIndex));
            }
        } catch (BillingJob.Bug bug) {
            getStuck(Objects.requireNonNull(computation.current()), bug);
        }
    }

    private void getStuck(BlockReader event, BillingJob.Bug bug) {
        var stuck = new WorkerReport.Stuck(
                task.partition(),
                event.tenant(),
                event.meter(),
                event.source(),
                event.id(),
                event.time(),
                bug.toString());
        node.stuck.put(task.lane(), stuck);
        awake = true;
        node.machine.after(STUCK_RETRY_MS, () -> {
            node.stuck.remove(task.lane(), stuck);
            close();
        });
    }

    /** Once the ledger has not taken one of its commits, it will take none that follows. */
    boolean wasTurnedDown(List<Commit> offered, long cursorS) {
        return offered.stream()
                .anyMatch(chunk -> chunk.attempt() == task.attempt() && chunk.last() && chunk.toS() > cursorS);
    }

    void stall(long forMs) {
        stalledUntilMs = node.machine.world.nowMs() + forMs;
    }

    void close() {
        over = true;
    }

    boolean isOver() {
        return over;
    }
}
