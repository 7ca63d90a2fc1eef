package dev.switchyard.storage.identity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and deletes a store's files in the background. What cannot be written stays in memory, up to a limit. */
final class SegmentWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final long MAX_UNWRITTEN_ENTRIES = 3_000_000;

    private final Path folder;
    private final Executor background;
    private final Queue<Segment> toWrite = new ConcurrentLinkedQueue<>();
    private final Queue<Segment> toDelete = new ConcurrentLinkedQueue<>();
    private final AtomicLong unwrittenEntries = new AtomicLong();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private volatile long forgottenThrough = -1;
    private boolean failing;
    private boolean closed;

    SegmentWriter(Path folder, Executor background) {
        this.folder = folder;
        this.background = background;
    }

    /** Past the limit it waits for the disk, and throws if the disk refuses. */
    void write(Segment segment) {
        toWrite.add(segment);
        if (unwrittenEntries.addAndGet(segment.count()) <= MAX_UNWRITTEN_ENTRIES) {
            schedule();
            return;
        }
        try {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write identities to " + folder + ": " + e.getMessage(), e);
        }
    }

    void delete(List<Segment> segments, long throughIndex) {
        forgottenThrough = throughIndex;
        segments.forEach(Segment::markForgotten);
        toDelete.addAll(segments);
        schedule();
    }

    long unwrittenBytes() {
        return unwrittenEntries.get() * SegmentFormat.ENTRY_BYTES;
    }

    private void schedule() {
        if (!scheduled.getAndSet(true)) {
            background.execute(() -> {
                scheduled.set(false);
                tryFlush();
            });
        }
    }

    private synchronized void tryFlush() {
        try {
            flush();
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot write identities to {}, so they wait in memory: {}", folder, e.toString());
            }
            failing = true;
        }
    }

    synchronized void flush() throws IOException {
        if (closed) {
            return; // The folder may belong to another store by now.
        }
        if (!toDelete.isEmpty()) {
            // Were the files gone and this lost, a start would take them for missing and replay the whole log.
            new Extent(forgottenThrough, 0).write(folder, StandardOpenOption.DSYNC);
        }
        for (Segment segment = toDelete.peek(); segment != null; segment = toDelete.peek()) {
            Files.deleteIfExists(segment.file());
            toDelete.remove();
        }
        for (Segment segment = toWrite.peek(); segment != null; segment = toWrite.peek()) {
            segment.write();
            unwrittenEntries.addAndGet(-toWrite.remove().count());
        }
    }

    @Override
    public synchronized void close() {
        tryFlush();
        closed = true;
    }
}
