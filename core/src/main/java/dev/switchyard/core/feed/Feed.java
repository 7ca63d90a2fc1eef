package dev.switchyard.core.feed;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a partition's log from a checkpoint into one run in a worker: straight from apply while the run keeps up,
 * and from the stored log while it does not. Nothing comes of an entry before the next tick, so small ones wait for it,
 * and a worker with time to spare is woken for many at once. It lives on the partition's loop.
 */
public final class Feed implements RunListener {
    /**
     * The worker gets one such part of its credit at once. A smaller one would meet cold caches more often, and a larger
     * one would be more to compute before a window is final.
     */
    private static final int PARTS = 3;

    /** A busy worker must not fall far behind, but each hand-over wakes five threads. */
    private static final int BUSY_HANDOVERS_PER_TICK = 20;

    /** A replica of the log. */
    public interface Source extends Entries {
        PartitionState state();

        @Override
        default long lastIndex() {
            return state().index();
        }

        @Override
        default long timeS() {
            return state().timeS();
        }
    }

    /** A log that can be read. */
    public interface Entries {
        long lastIndex();

        long timeS();

        /** Any thread may call it. Tasks run in their order. */
        void onLoop(Runnable task);

        /** Reads at least one stored entry. One of the two callbacks runs later, on the loop. */
        void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed);
    }

    /** Where its results go. It is called on the partition's loop. */
    public interface Sink {
        /** Any thread may ask. */
        boolean hasRoom();

        void committed(Commit chunk);

        /** The worker has got to where the feed first met the end of the log. */
        default void replayed() {}

        /** The tenant's events make too many rows. */
        default void flooded(String tenant) {}

        /** The run is over and closed. The event is given if it was to blame. */
        void failed(WorkerReport.@Nullable Stuck stuck);
    }

    private final Entries source;
    private final Worker worker;
    private final Task task;
    private volatile Sink sink;
    private List<LogEntry> gathered = new ArrayList<>();
    private long gatheredBytes;
    private long fedIndex;
    private long fedS;
    private int entriesOfTick;
    private int entriesOfLastTick;
    private long uncreditedBytes;
    private boolean reading;
    private boolean marked;
    private boolean closed;

    public Feed(Entries source, Worker worker, Task task, Sink sink) {
        this.source = source;
        this.worker = worker;
        this.task = task;
        this.sink = sink;
    }

    public void start(Checkpoint from) {
        fedIndex = from.index();
        worker.open(task, from, this);
        catchUp();
    }

    void redirect(Sink other) {
        sink = other;
    }

    long attempt() {
        return task.attempt();
    }

    void applied(long previousIndex, long index, Bytes entry) {
        if (fedIndex != previousIndex || !mayFeed()) {
            catchUp();
            return;
        }
        gather(new LogEntry(index, entry));
        long timeS = source.timeS();
        entriesOfTick++;
        if (timeS != fedS) {
            fedS = timeS;
            entriesOfLastTick = entriesOfTick;
            entriesOfTick = 0;
            handOver();
        } else if (gatheredBytes >= worker.maxUncreditedBytes() / PARTS
                || (worker.isBusy() && gathered.size() * BUSY_HANDOVERS_PER_TICK >= entriesOfLastTick)) {
            handOver();
        }
    }

    void catchUp() {
        if (fedIndex < source.lastIndex()) {
            if (mayFeed()) {
                reading = true;
                source.read(fedIndex + 1, worker.maxUncreditedBytes() / PARTS, this::feedStored, () -> ended(null));
            }
        } else if (!marked && !closed) {
            marked = true;
            handOver();
            worker.mark(task.attempt());
        }
    }

    private void feedStored(List<LogEntry> entries) {
        reading = false;
        if (!closed && !entries.isEmpty()) {
            entries.forEach(this::gather);
            handOver();
            catchUp();
        }
    }

    private boolean mayFeed() {
        return !closed && !reading && uncreditedBytes < worker.maxUncreditedBytes() && sink.hasRoom();
    }

    private void gather(LogEntry entry) {
        gathered.add(entry);
        gatheredBytes += entry.bytes().length();
        fedIndex = entry.index();
    }

    private void handOver() {
        if (!gathered.isEmpty()) {
            worker.feed(task.attempt(), gathered);
            uncreditedBytes += gatheredBytes;
            gathered = new ArrayList<>();
            gatheredBytes = 0;
        }
    }

    @Override
    public void committed(Commit chunk) {
        whileOpen(() -> sink.committed(chunk));
    }

    @Override
    public boolean hasRoom() {
        return sink.hasRoom();
    }

    @Override
    public void credited(long bytes) {
        whileOpen(() -> {
            uncreditedBytes -= bytes;
            catchUp();
        });
    }

    /** A version on trial must not cost a tenant anything. */
    @Override
    public void flooded(String tenant) {
        if (!task.lane().shadow() && task.audit() == null) {
            whileOpen(() -> sink.flooded(tenant));
        }
    }

    @Override
    public void reachedMark() {
        whileOpen(() -> sink.replayed());
    }

    @Override
    public void ended(WorkerReport.@Nullable Stuck stuck) {
        whileOpen(() -> {
            close();
            sink.failed(stuck);
        });
    }

    private void whileOpen(Runnable action) {
        source.onLoop(() -> {
            if (!closed) {
                action.run();
            }
        });
    }

    public void close() {
        if (!closed) {
            closed = true;
            worker.close(task.attempt());
        }
    }
}
