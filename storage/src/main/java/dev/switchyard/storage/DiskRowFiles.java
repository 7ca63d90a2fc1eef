package dev.switchyard.storage;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows in files of one folder, which always starts empty or from a snapshot, so nothing here is synced. No file stays
 * open, since there may be thousands. A deleted file lasts until nobody has read it for a while, so readers need no locks.
 */
public final class DiskRowFiles implements RowFiles, AutoCloseable {
    private static final String PREFIX = "rows-";
    /** Shorter than Linux's wait before it writes a file out, so most short-lived ones never reach the disk. */
    private static final long LINGER_MS = 15_000;
    /** A draft whose writer failed is never finished. */
    private static final long DRAFT_LINGER_MS = 600_000;

    private final Path folder;
    private final @Nullable Path snapshot;
    private final LongSupplier nowMs;
    private final Map<Long, Entry> entries = new HashMap<>();
    private final Set<Kept> kept = ConcurrentHashMap.newKeySet();
    private final Map<Object, Long> pinnedAtMs = new ConcurrentHashMap<>();
    private long nextId;
    private volatile boolean closed;

    private enum State {
        DRAFT,
        LIVE,
        DELETED,
        GONE
    }

    /** Discards what the folder holds. The snapshot must be on the same file system. */
    public DiskRowFiles(Path folder, @Nullable Path snapshot, LongSupplier nowMs) throws IOException {
        this.folder = folder;
        this.snapshot = snapshot;
        this.nowMs = nowMs;
        Folders.delete(folder);
        Files.createDirectories(folder);
    }

    /** Whether a snapshot's file is one of these, which have checksums that every read checks. */
    public static boolean checksOnRead(String fileName) {
        return fileName.startsWith(PREFIX);
    }

    /** Throws if a snapshot's file is one that was written here, and has changed since. Any thread may call it. */
    public void check(Path file) throws IOException {
        for (Entry entry : all()) {
            if (entry.written.getValue() != 0 && file.endsWith(PREFIX + entry.id) && entry.isAt(file)) {
                CRC32C found = new CRC32C();
                try (InputStream in = new CheckedInputStream(Files.newInputStream(file), found)) {
                    in.transferTo(OutputStream.nullOutputStream());
                }
                if (found.getValue() != entry.written.getValue()) {
                    throw new DamageException(file + " fails its checksum");
                }
            }
        }
    }

    @Override
    public Draft create() {
        return add();
    }

    @Override
    public Stored open(long id) {
        if (snapshot == null) {
            throw new IllegalStateException("there is no snapshot");
        }
        Entry entry = add();
        try {
            Files.createLink(entry.path(), snapshot.resolve(PREFIX + id));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entry.finish();
    }

    @Override
    public Runnable pin() {
        Object pin = new Object();
        pinnedAtMs.put(pin, nowMs.getAsLong());
        return () -> pinnedAtMs.remove(pin);
    }

    private synchronized Entry add() {
        Entry entry = new Entry(nextId++);
        entries.put(entry.id, entry);
        return entry;
    }

    private synchronized List<Entry> all() {
        return new ArrayList<>(entries.values());
    }

    /** The files of one moment. Nothing is swept until it is closed. */
    public final class Kept implements AutoCloseable {
        private final List<Entry> files =
                all().stream().filter(entry -> entry.state == State.LIVE).toList();

        private Kept() {
            kept.add(this);
        }

        public void linkTo(Path flatFolder) throws IOException {
            for (Entry entry : files) {
                Files.createLink(flatFolder.resolve(PREFIX + entry.id), entry.path());
            }
        }

        @Override
        public void close() {
            kept.remove(this);
        }
    }

    /** Every file that is finished and not deleted, for a snapshot. */
    public Kept keep() {
        return new Kept();
    }

    /** Frees the room of deleted files. Call it every second or so. */
    public void sweep() {
        sweep(nowMs.getAsLong());
    }

    /** Keeps those that a read which began at that time may still want. */
    public void sweep(long oldestReadMs) {
        if (!kept.isEmpty()) {
            return;
        }
        long oldestMs = pinnedAtMs.values().stream().reduce(oldestReadMs, Math::min);
        for (Entry entry : all()) {
            State state = entry.state;
            long idleMs = oldestMs - entry.usedMs;
            if (state == State.DELETED ? idleMs > LINGER_MS : state == State.DRAFT && idleMs > DRAFT_LINGER_MS) {
                entry.state = State.GONE;
                entry.unlink();
                synchronized (this) {
                    entries.remove(entry.id);
                }
            }
        }
    }

    /** Once it returns, nothing more is written, and no read gives the bytes of a later user of the folder. */
    @Override
    public void close() {
        closed = true;
        for (Entry entry : all()) {
            synchronized (entry) {
                entry.state = State.GONE;
            }
        }
    }

    private final class Entry implements Draft, Stored {
        final long id;
        /** Of what this run has appended. A file's own checksums cannot be found without the state that names it. */
        final CRC32C written = new CRC32C();

        volatile State state = State.DRAFT;
        volatile long usedMs = nowMs.getAsLong();

        Entry(long id) {
            this.id = id;
        }

        Path path() {
            return folder.resolve(PREFIX + id);
        }

        boolean isAt(Path link) throws IOException {
            try {
                return Files.isSameFile(path(), link);
            } catch (NoSuchFileException swept) {
                return false;
            }
        }

        @Override
        public long id() {
            return id;
        }

        @Override
        public synchronized void append(Bytes bytes) {
            use();
            try (FileOutputStream out = new FileOutputStream(path().toFile(), true)) {
                out.write(bytes.array(), bytes.offset(), bytes.length());
                written.update(bytes.array(), bytes.offset(), bytes.length());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public Stored finish() {
            use();
            state = State.LIVE;
            return this;
        }

        @Override
        public Bytes read(long offset, int length) {
            use();
            byte[] bytes = new byte[length];
            try (RandomAccessFile in = new RandomAccessFile(path().toFile(), "r")) {
                in.seek(offset);
                in.readFully(bytes);
            } catch (IOException e) {
                use();
                throw new UncheckedIOException(e);
            }
            use();
            return Bytes.of(bytes);
        }

        synchronized void unlink() {
            try {
                if (!closed) {
                    Files.deleteIfExists(path());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void use() {
            usedMs = nowMs.getAsLong();
            if (closed || state == State.GONE) {
                throw new RowsGoneException("the rows have been replaced since the read began");
            }
        }

        @Override
        public void delete() {
            usedMs = nowMs.getAsLong();
            state = State.DELETED;
        }
    }
}
