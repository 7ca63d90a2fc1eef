package dev.switchyard.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.JobThreads;
import dev.switchyard.core.worker.Spill;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread of a worker, and the runs that it owns. The node's credit bounds its queue. */
final class Runner implements Runnable {
    private static final int CREDIT_BYTES = Pipe.LEAST_UNCREDITED_BYTES / 2;
    private static final int MAX_PARTS = 8;
    private static final int ERROR_CHARS = 1000;

    private static final class Run {
        final Task task;
        final Computation computation;
        long uncreditedBytes;
        long rowBytes;

        Run(Task task, Computation computation) {
            this.task = task;
            this.computation = computation;
        }
    }

    /** @param closed whether the node has since closed its run */
    private record Order(Message message, List<Message> entries, AtomicBoolean closed) {}

    /** It differs for each run of the job, of which one event may have several. */
    private record Place(long begun, @Nullable BlockReader block, int offset, int runs) {}

    private final WorkerMessages.Setup setup;
    private final RowBudget budget;
    private final Path scratch;
    private final JobThreads threads;
    private final Consumer<Message> out;
    private final BlockingQueue<Order> queue = new LinkedBlockingQueue<>();
    private final Map<Long, Run> runs = new HashMap<>();
    /** By attempt. Only the thread that submits uses the table. */
    private final Map<Long, AtomicBoolean> closings = new HashMap<>();

    private volatile @Nullable Run running;
    private volatile boolean configuring;
    /** Entries and instances of the job, counted as each is begun. */
    private final AtomicLong begun = new AtomicLong();

    private boolean busy;
    private long changedAtNanos;
    private long busyBeforeNanos;

    // The watchdog's own.
    private @Nullable Place seen;
    private int stillFor;

    /** @param budget shared by all the worker's threads */
    Runner(WorkerMessages.Setup setup, Supplier<Job> jobs, RowBudget budget, Path scratch, Consumer<Message> out) {
        this.setup = setup;
        this.budget = budget;
        this.scratch = scratch;
        this.out = out;
        // The other half is for the node, whose acks come first.
        int maxParts = Math.max(1, Math.min(MAX_PARTS, Runtime.getRuntime().availableProcessors() / 2));
        threads = new LoadedThreads(() -> configured(jobs), maxParts, System::nanoTime);
    }

    private Job configured(Supplier<Job> jobs) {
        begun.incrementAndGet();
        configuring = true;
        try {
            return jobs.get();
        } finally {
            configuring = false;
        }
    }

    boolean isConfiguring() {
        return configuring;
    }

    /** A close takes effect at once, or a slow job would first grind through all that it has been fed. */
    void submit(Message order, List<Message> entries) {
        AtomicBoolean closed = closings.computeIfAbsent(order.attempt(), opened -> new AtomicBoolean());
        if (order.kind() == Kind.CLOSE) {
            closings.remove(order.attempt());
            closed.set(true);
        }
        queue.add(new Order(order, entries, closed));
    }

    @Override
    public void run() {
        try {
            while (true) {
                Order order = queue.take();
                setBusy(true);
                for (Message entry : order.entries) {
                    if (!order.closed.get()) {
                        apply(order.message.attempt(), entry);
                    }
                }
                take(order.message, order.closed);
                setBusy(false);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("one of the job's threads interrupted the worker's", e);
        }
    }

    private void take(Message message, AtomicBoolean closed) {
        switch (message.kind()) {
            case OPEN -> open(WorkerMessages.Open.decode(message.body()), closed);
            case COMPUTE, COMPUTE_SAME -> credit(message);
            case MARK -> out.accept(message);
            case CLOSE -> end(message.attempt());
            default -> {}
        }
    }

    private void open(WorkerMessages.Open open, AtomicBoolean closed) {
        Task task = open.task();
        Consumer<Commit> commits = commit -> {
            Encoder body = new Encoder(commit.bytes());
            commit.write(body);
            out.accept(new Message(Kind.COMMIT, task.attempt(), 0, body.bytes()));
        };

        String build = setup.build().id();
        Computation computation =
                new Computation(setup.settings(), task, open.from(), threads, build, Computation.CHUNK_BYTES, commits);
        computation.spillTo(new Spill(budget::limitOfARun, () -> new ScratchFile(scratch)));
        computation.giveUpWhen(closed::get);
        computation.reportFloodsTo(
                tenant -> out.accept(new Message(Kind.FLOOD, task.attempt(), 0, Bytes.utf8(tenant))));
        end(task.attempt());
        runs.put(task.attempt(), new Run(task, computation));
        budget.open();
    }

    private void end(long attempt) {
        Run run = runs.remove(attempt);
        if (run != null) {
            budget.close(run.rowBytes);
            run.computation.close();
        }
    }

    private void apply(long attempt, Message entry) {
        Run run = runs.get(attempt);
        if (run == null) {
            return;
        }
        begun.incrementAndGet();
        running = run;
        try {
            run.computation.apply(entry.number(), entry.body());
            long rowBytes = run.computation.memoryBytes();
            budget.add(rowBytes - run.rowBytes);
            run.rowBytes = rowBytes;
        } catch (ScratchFile.Failure e) {
            send(
                    run,
                    WorkerReport.Stuck.withoutEvent(run.task.partition(), Instant.now(), String.valueOf(e.getMessage()))
                            .forLackOf(WorkerReport.Stuck.Lack.SCRATCH));
            end(attempt);
        } catch (Throwable e) {
            WorkerMain.freeReserveOn(e);
            if (!reportStuck(describe(e))) {
                send(run, WorkerReport.Stuck.withoutEvent(run.task.partition(), Instant.now(), describe(e)));
            }
            if (e instanceof OutOfMemoryError) {
                out.accept(WorkerMain.BLAMED);
                throw e;
            }
            Thread.interrupted(); // The job may have left it set, and the other runs are not to blame.
            end(attempt);
        } finally {
            running = null;
        }
    }

    private void credit(Message done) {
        Run run = runs.get(done.attempt());
        if (run == null) {
            return;
        }
        run.uncreditedBytes += done.number();
        if (run.uncreditedBytes >= CREDIT_BYTES) {
            out.accept(new Message(Kind.CREDIT, done.attempt(), run.uncreditedBytes, Bytes.EMPTY));
            run.uncreditedBytes = 0;
        }
    }

    /** Tells the node which event the job is in. Returns false if it is in none. */
    boolean reportStuck(String error) {
        Run run = running;
        BlockReader event = run == null ? null : run.computation.current();
        if (run == null || event == null) {
            return false;
        }
        send(run, WorkerReport.Stuck.on(run.task.partition(), event, error));
        return true;
    }

    private void send(Run run, WorkerReport.Stuck stuck) {
        out.accept(new Message(Kind.STUCK, run.task.attempt(), 0, WorkerMessages.encode(stuck)));
    }

    private synchronized void setBusy(boolean nowBusy) {
        busyBeforeNanos = busyNanos();
        changedAtNanos = System.nanoTime();
        busy = nowBusy;
    }

    /** For how long it has had work, in all. */
    synchronized long busyNanos() {
        return busyBeforeNanos + (busy ? System.nanoTime() - changedAtNanos : 0);
    }

    /** For the watchdog: for how many looks in a row the job has been in the same run, or the same {@code configure}. */
    int look() {
        Run run = running;
        BlockReader event = run == null ? null : run.computation.current();
        Place place = event == null
                ? new Place(begun.get(), null, 0, 0)
                : new Place(begun.get(), event, event.position(), event.runsBegun());
        stillFor = (event != null || configuring) && place.equals(seen) ? stillFor + 1 : 0;
        seen = place;
        return stillFor;
    }

    /** The first place in the job's own jar, if there is one. */
    private static StackTraceElement whereInJob(StackTraceElement[] trace) {
        return Arrays.stream(trace)
                .filter(frame -> JobLoader.NAME.equals(frame.getClassLoaderName()))
                .findFirst()
                .orElse(trace[0]);
    }

    static String describe(Throwable error) {
        StackTraceElement[] trace = error.getStackTrace();
        String text = error + (trace.length == 0 ? "" : " at " + whereInJob(trace));
        return text.substring(0, Math.min(text.length(), ERROR_CHARS));
    }
}
