package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The thread that changes the end of one log. All that arrives during a sync shares the next one. Ratis bounds its queue:
 * a leader has a limit on entries that are not committed, and a follower takes one request at a time.
 */
public final class LogWriter implements AutoCloseable {
    private record Change(Disk.Step step, CompletableFuture<Void> durable) {}

    private final LogFolder folder;
    private final SegmentWriter segments;
    private final WriteWatch watch;
    private final Consumer<Throwable> onFailure;
    private final BlockingQueue<Change> queue = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Thread thread;
    private final List<Change> round = new ArrayList<>();
    private boolean closing;

    /** @param onFailure told once, after which nothing becomes durable */
    public LogWriter(
            String name, LogFolder folder, long segmentBytes, WriteWatch watch, Consumer<Throwable> onFailure) {
        this.watch = watch;
        this.folder = folder;
        this.onFailure = onFailure;
        segments = new SegmentWriter(folder.path(), segmentBytes);
        thread = new Thread(this::run, name);
        thread.setDaemon(true);
        thread.start();
    }

    /** Begins a new file after so long, however small the last is, so that a trim can delete that. Call it before the first entry. */
    public void rollAfter(Duration age) {
        segments.rollAfter(age);
    }

    /** See {@link ZerosAhead}. Call it before the first entry. */
    public LogWriter withZerosAheadWhile(BooleanSupplier allowed) {
        segments.useZerosAheadWhile(allowed);
        return this;
    }

    public boolean isCurrentThread() {
        return Thread.currentThread().equals(thread);
    }

    /** Futures complete in order, on the writer's thread. */
    public CompletableFuture<Void> append(LogEntryProto entry) {
        return submit(() -> segments.add(Wire.withoutHint(entry)));
    }

    public CompletableFuture<Void> cutFrom(long index) {
        return submit(() -> {
            segments.finish();
            folder.cutFrom(index);
        });
    }

    /** Runs a step in its turn. */
    public CompletableFuture<Void> submit(Disk.Step step) {
        Change change = new Change(step, new CompletableFuture<>());
        queue.add(change);
        if (ended.isDone()) {
            refuseTheRest();
        }
        return change.durable;
    }

    private void run() {
        try (segments) {
            while (!closing) {
                round.add(queue.take());
                watch.during(this::writeRound);
            }
        } catch (Throwable failure) {
            onFailure.accept(failure);
        } finally {
            ended.complete(null);
            queue.addAll(round);
            refuseTheRest();
        }
    }

    private void refuseTheRest() {
        for (Change change = queue.poll(); change != null; change = queue.poll()) {
            change.durable.completeExceptionally(new ClosedChannelException());
        }
    }

    private void writeRound() throws IOException {
        queue.drainTo(round);
        for (Change change : round) {
            change.step.run();
        }
        segments.sync();
        round.forEach(change -> change.durable.complete(null));
        round.clear();
        segments.rollIfFull();
    }

    /** Waits until all that was submitted is written. */
    @Override
    public void close() {
        submit(() -> closing = true);
        ended.join();
    }
}
