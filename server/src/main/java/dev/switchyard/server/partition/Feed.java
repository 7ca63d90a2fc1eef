package dev.switchyard.server.partition;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.worker.RunListener;
import dev.switchyard.server.worker.WorkerProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a partition's log from a checkpoint into one run in a worker: straight from apply while the run keeps up,
 * and from the stored log while it does not. It lives on the partition's loop.
 */
final class Feed implements RunListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final int MAX_UNCREDITED_BYTES = 6 << 20;
    private static final int READ_BYTES = 2 << 20;

    /** What a feed reads, and on which threads. */
    record Source(PartitionState state, Replica replica, Loop loop, Executor readers) {}

    /** Where its results go. It is called on the partition's loop. */
    interface Sink {
        /** Any thread may ask. */
        boolean hasRoom();

        void committed(Commit chunk);

        /** The worker has got to where the feed first met the end of the log. */
        default void replayed() {}

        /** The run is over and closed. The event is given if it was to blame. */
        void failed(WorkerReport.@Nullable Stuck stuck);
    }

    private final Source source;
    private final WorkerProcess worker;
    private final Task task;
    private volatile Sink sink;
    private long fedIndex;
    private long uncreditedBytes;
    private boolean reading;
    private boolean marked;
    private boolean closed;

    Feed(Source source, WorkerProcess worker, Task task, Sink sink) {
        this.source = source;
        this.worker = worker;
        this.task = task;
        this.sink = sink;
    }

    void start(Checkpoint from) {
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
        if (fedIndex == previousIndex && mayFeed()) {
            feed(index, entry);
        } else {
            catchUp();
        }
    }

    void catchUp() {
        if (fedIndex >= source.state.index() && !marked && !closed) {
            marked = true;
            worker.mark(task.attempt());
        }
        if (fedIndex >= source.state.index() || !mayFeed()) {
            return;
        }
        reading = true;
        long fromIndex = fedIndex + 1;
        source.readers.execute(() -> {
            try {
                List<Replica.Entry> entries = source.replica.read(fromIndex, READ_BYTES);
                source.loop.execute(() -> feedStored(entries));
            } catch (IOException | RuntimeException e) {
                LOG.warn("Could not read partition {} from index {}: {}", task.partition(), fromIndex, e.toString());
                ended(null);
            }
        });
    }

    private void feedStored(List<Replica.Entry> entries) {
        reading = false;
        if (!closed && !entries.isEmpty()) {
            entries.forEach(entry -> feed(entry.index(), entry.bytes()));
            catchUp();
        }
    }

    private boolean mayFeed() {
        return !closed && !reading && uncreditedBytes < MAX_UNCREDITED_BYTES && sink.hasRoom();
    }

    private void feed(long index, Bytes entry) {
        worker.feed(task.attempt(), index, entry);
        fedIndex = index;
        uncreditedBytes += entry.length();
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
        source.loop.execute(() -> {
            if (!closed) {
                action.run();
            }
        });
    }

    void close() {
        if (!closed) {
            closed = true;
            worker.close(task.attempt());
        }
    }
}
