package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and deletes a store's files in the background. What cannot be written stays in memory, up to a limit. */
final class SegmentWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final long MAX_UNWRITTEN_ENTRIES = 9_000_000;
    /** A disk that is only slow gets room for a whole segment. One that refuses does not. */
    private static final long MAX_REFUSED_ENTRIES = 3_000_000;

    /** One item, so that no file can go before the folder says why: a restart would take the gap for damage. */
    private record Expired(List<Path> files, Extent note) {}

    private record Unwritten(Segment segment, List<Chunk> chunks, Consumer<TagTable> taker) {}

    private final Path folder;
    private final Executor background;
    private final Executor syncer;
    private final Queue<Unwritten> toWrite = new ConcurrentLinkedQueue<>();
    private final Queue<Expired> toDelete = new ConcurrentLinkedQueue<>();
    private final Queue<UncheckedIOException> unstored = new ConcurrentLinkedQueue<>();
    private final AtomicLong unwrittenEntries = new AtomicLong();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    /** Expired files that wait until the note of their expiry is on the disk. */
    private final List<Path> noted = new ArrayList<>();

    private final AtomicInteger holds = new AtomicInteger();

    private boolean deleting;
    private volatile boolean failing;
    private volatile boolean closed;

    SegmentWriter(Path folder, Executor background, Executor syncer) {
        this.folder = folder;
        this.background = background;
        this.syncer = syncer;
    }

    /**
     * Past the limit it waits for the disk, and throws if the disk refuses.
     *
     * @param taker is given the segment's table, on any thread, once the chunks are no longer read
     */
    void write(Segment segment, List<Chunk> chunks, Consumer<TagTable> taker) {
        toWrite.add(new Unwritten(segment, chunks, taker));
        if (unwrittenEntries.addAndGet(segment.count()) <= (failing ? MAX_REFUSED_ENTRIES : MAX_UNWRITTEN_ENTRIES)) {
            schedule();
            return;
        }
        try {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write identities to " + folder + ": " + e.getMessage(), e);
        }
    }

    Path folder() {
        return folder;
    }

    /** Records the extent, and then deletes the files. */
    void delete(List<Path> files, Extent note) {
        toDelete.add(new Expired(files, note));
        schedule();
    }

    /** Until {@link #release}, no file is deleted. */
    void hold() {
        holds.incrementAndGet();
    }

    void release() {
        holds.decrementAndGet();
        schedule();
    }

    /** For a file that the caller writes. Once it is closed, the folder may belong to another store, or be going. */
    synchronized FileChannel create(Path file) throws IOException {
        requireOpen();
        return FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
    }

    void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the identity store is closed");
        }
    }

    /** On the caller's thread. The caller must close the table. */
    TagTable writeNow(Segment segment, List<Chunk> chunks, boolean synced) throws IOException {
        SegmentSort sort = new SegmentSort(segment, chunks);
        try (FileChannel out = create(segment.file())) {
            sort.writeTo(out);
            if (synced) {
                out.force(true);
                segment.markSynced();
            }
        } catch (IOException | RuntimeException e) {
            sort.table().close();
            throw e;
        }
        return sort.table();
    }

    void syncFolder() throws IOException {
        force(folder);
    }

    /** Holds no lock while it waits for the disk, since the store's own thread may need to flush. */
    void sync(List<Segment> segments) {
        List<Segment> due = segments.stream().filter(each -> !each.isSynced()).toList();
        if (due.isEmpty()) {
            return;
        }
        try {
            flush();
            for (Segment segment : due) {
                force(segment.file());
            }
            force(folder);
            due.forEach(Segment::markSynced);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        } catch (NoSuchFileException forgotten) {
            // No start will ask for it.
        }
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
        for (Expired expired = toDelete.peek(); expired != null; expired = toDelete.peek()) {
            expired.note().write(folder);
            noted.addAll(toDelete.remove().files());
        }
        if (!noted.isEmpty() && !deleting && holds.get() == 0) {
            deleting = true;
            syncer.execute(this::deleteNoted);
        }
        for (Unwritten next = toWrite.peek(); next != null; next = toWrite.peek()) {
            // No fsync: the log can rebuild a torn file. Files are synced later, for a bookmark or a snapshot.
            next.taker.accept(writeNow(next.segment, next.chunks, false));
            unwrittenEntries.addAndGet(-toWrite.remove().segment.count());
            if ((long) next.segment.count() * SegmentFormat.ENTRY_BYTES > GradualSync.PIECE_BYTES) {
                syncGradually(next.segment.file());
            }
        }
    }

    private void syncGradually(Path file) {
        GradualSync sync = new GradualSync(file);
        syncer.execute(() -> {
            try {
                sync.runWhile(() -> !closed);
            } catch (UncheckedIOException e) {
                unstored.add(DamagedFileException.of(
                        file, new DamageException("the disk did not take it: " + e.getMessage())));
            }
        });
    }

    /** @throws DamagedFileException for a file that the page cache has, and the disk may not */
    void requireAllStored() {
        UncheckedIOException damage = unstored.poll();
        if (damage != null) {
            throw damage;
        }
    }

    private void deleteNoted() {
        List<Path> due;
        synchronized (this) {
            deleting = false;
            due = List.copyOf(noted);
        }
        try {
            force(folder.resolve(Extent.FILE_NAME));
            deleteFiles(due);
        } catch (IOException e) {
            LOG.warn("Cannot delete expired identities in {} yet: {}", folder, e.toString());
        }
    }

    /** Once it is closed, the next store on this folder deletes them. */
    private synchronized void deleteFiles(List<Path> due) throws IOException {
        if (!closed && holds.get() == 0) {
            for (Path file : due) {
                Files.deleteIfExists(file);
            }
            noted.removeAll(Set.copyOf(due));
        }
    }

    @Override
    public synchronized void close() {
        tryFlush();
        closed = true;
    }
}
