package dev.switchyard.simulator.node;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.RunListener;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.CommitCheck;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.JobThreads;
import dev.switchyard.core.worker.StockJob;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.World;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link Computation} over what it is fed, at a worker's own pace. */
final class WorkerRun {
    private static final long CRAWL_LOOK_MS = 500;

    private final Machine machine;
    private final Task task;
    private final Build build;
    private final RunListener listener;
    private final BooleanSupplier processLives;
    private final BooleanSupplier crawls;
    private final Computation computation;
    private final CommitCheck check;
    private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
    private Consumer<Commit> commits;
    private long fedIndex;
    private long stalledUntilMs;
    private boolean awake;
    private boolean abandoned;
    private boolean over;

    WorkerRun(Node node, Task task, Build build, Checkpoint from, RunListener listener, BooleanSupplier processLives) {
        machine = node.machine;
        this.task = task;
        this.build = build;
        this.listener = listener;
        this.processLives = processLives;
        crawls = () -> node.slowBuilds.contains(build.id());
        commits = listener::committed;
        int chunkBytes = machine.world.oneOf(List.of(1, 40, Computation.CHUNK_BYTES));
        Settings settings = node.cluster.charter.settings();
        check = new CommitCheck(settings, task, build.id());
        computation = new Computation(
                settings, task, from, new InTurn(machine.world, build), build.id(), chunkBytes, this::commit);
        fedIndex = from.index();
    }

    /** Cuts blocks into any number of parts, and runs them one after another. */
    private record InTurn(World world, Build build) implements JobThreads {
        @Override
        public int parts() {
            return world.chance(0.7) ? 1 : world.between(2, 4);
        }

        @Override
        public Job newJob() {
            Job job = build.readsNumbersOnly() ? new StockJob() : new BillingJob();
            job.configure(build.settings());
            return job;
        }

        @Override
        public void runAll(List<Runnable> parts) {
            parts.forEach(Runnable::run);
        }
    }

    private void commit(Commit chunk) {
        Encoder sent = new Encoder();
        chunk.write(sent);
        commits.accept(check.next(sent.bytes()));
    }

    void feed(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            fedIndex = entry.index();
            later(() -> computation.apply(entry.index(), build.neededOf(entry.bytes())));
        }
        long bytes = entries.stream().mapToLong(entry -> entry.bytes().length()).sum();
        later(() -> listener.credited(bytes));
    }

    void mark() {
        later(listener::reachedMark);
    }

    private void later(Runnable step) {
        inbox.add(step);
        if (!awake && !over) {
            awake = true;
            machine.after(Math.max(machine.world.hopMs(), stalledUntilMs - machine.world.nowMs()), this::work);
        }
    }

    private void work() {
        awake = false;
        if (crawls.getAsBoolean() && processLives.getAsBoolean() && !over) {
            awake = true;
            machine.after(CRAWL_LOOK_MS, this::work);
            return;
        }
        if (!processLives.getAsBoolean()) {
            end(null);
        }
        try {
            while (!over && !inbox.isEmpty()) {
                inbox.remove().run();
            }
        } catch (BillingJob.Bug bug) {
            BlockReader event = Objects.requireNonNull(computation.current());
            end(WorkerReport.Stuck.on(task.partition(), event, bug.toString()));
        }
    }

    void end(WorkerReport.@Nullable Stuck stuck) {
        over = true;
        listener.ended(stuck);
    }

    void stall(long forMs) {
        stalledUntilMs = machine.world.nowMs() + forMs;
    }

    /** Its node takes it for dead, yet it goes on reading the log and sending commits until {@link #end}. */
    void abandon(PartitionReplica source) {
        abandoned = true;
        commits = source.ledger::offer;
        listener.ended(null);
        machine.every(500, () -> !over && fedIndex >= source.trimmedIndex(), () -> {
            feed(source.entriesFrom(fedIndex + 1, Integer.MAX_VALUE));
        });
    }

    void close() {
        over |= !abandoned;
    }
}
