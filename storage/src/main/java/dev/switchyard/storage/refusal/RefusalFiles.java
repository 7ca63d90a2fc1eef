package dev.switchyard.storage.refusal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.SnapshotDamageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One list of one replica: a stream of records, cut into files. It syncs nothing, since whatever a crash takes from it is
 * still in the log or the snapshot. One thread appends, and others may do the rest.
 */
public final class RefusalFiles implements AutoCloseable {
    /** A file of this size is full: it never changes again, so snapshots link to it. */
    static final int FILE_BYTES = 4 << 20;

    /** The JDK keeps a direct buffer as large as a thread's largest write. */
    private static final int WRITE_BYTES = 256 << 10;

    private final Path folder;
    private final RefusalList list;
    private final Deque<ListFile> files = new ArrayDeque<>();

    /** Held by whoever needs the files to stay, so that appending never waits for a snapshot. It is taken before the monitor. */
    private final Object keeping = new Object();

    private long end;
    private boolean closed;

    /** Where {@link #lastPart} ends in the stream. */
    private long copiedThrough = -1;

    /** How much of the stream has been in a snapshot, whose checksums vouch for it. */
    private long checkedThrough;

    private RefusalFiles(Path folder, RefusalList list) {
        this.folder = folder;
        this.list = list;
    }

    /**
     * Has all that the snapshot has, unless it was dropped since, and as much after that as the folder holds without a flaw.
     *
     * @param snapshotEnd where the list ends in the snapshot
     */
    public static RefusalFiles open(Path folder, RefusalList list, @Nullable Path snapshot, ListEnd snapshotEnd)
            throws IOException {
        RefusalFiles opened = new RefusalFiles(Files.createDirectories(folder), list);
        long keptFrom = opened.readKeptFrom();
        long start = Math.max(keptFrom, snapshotEnd.bytes());
        if (snapshot != null) {
            requireWhole(snapshot, list, snapshotEnd);
            // A file's name can change as it becomes the oldest.
            Map<Long, ListFile> ownByStart = new HashMap<>();
            ListFile.allIn(folder, list).forEach(own -> ownByStart.put(own.start(), own));
            for (ListFile file : ListFile.allIn(snapshot, list)) {
                if (file.start() >= keptFrom) {
                    ListFile own = ownByStart.getOrDefault(file.start(), file);
                    if (own.countBefore() > file.countBefore()) {
                        Files.move(own.in(folder), file.in(folder));
                        own = file;
                    }
                    install(file.in(snapshot), own.in(folder));
                    start = Math.min(start, file.start());
                }
            }
        }
        opened.checkedThrough = snapshotEnd.bytes();
        opened.recover(start);
        return opened;
    }

    public static boolean isFile(String name) {
        return Stream.of(RefusalList.values()).anyMatch(list -> ListFile.isName(list, name));
    }

    public static void check(Path file) throws IOException {
        if (ListFile.soundBytes(file) != Files.size(file)) {
            throw new DamageException(file + " fails a checksum");
        }
    }

    /** A file that was cut between two records passes its checksums. */
    private static void requireWhole(Path snapshot, RefusalList list, ListEnd end) throws IOException {
        List<ListFile> files = ListFile.allIn(snapshot, list);
        for (int i = 0; i < files.size(); i++) {
            ListFile file = files.get(i);
            long next = i + 1 < files.size() ? files.get(i + 1).start() : end.bytes();
            if (file.start() + Files.size(file.in(snapshot)) != next) {
                throw new SnapshotDamageException(file.in(snapshot), "has the wrong length");
            }
        }
    }

    private static void install(Path stored, Path own) throws IOException {
        boolean exists = Files.exists(own);
        if (Files.size(stored) < FILE_BYTES) {
            long differsAt = exists ? Files.mismatch(stored, own) : 0;
            if (!exists || (differsAt >= 0 && differsAt < Files.size(stored))) {
                Files.copy(stored, own, REPLACE_EXISTING);
            }
        } else if (!exists || !Files.isSameFile(stored, own)) {
            Files.deleteIfExists(own);
            Files.createLink(own, stored);
        }
    }

    private void recover(long start) throws IOException {
        end = start;
        for (ListFile file : ListFile.allIn(folder, list)) {
            Path path = file.in(folder);
            if (file.start() == end) {
                long size = Files.size(path);
                end += end + size <= checkedThrough ? size : ListFile.soundBytes(path);
                // Damage within the snapshot's part is the snapshot's too, and is mended with that.
                end = Math.max(end, Math.min(checkedThrough, file.start() + size));
                files.add(file);
                truncate(file);
            } else {
                Files.delete(path);
            }
        }
    }

    /** Tells files that were dropped from files that were lost, which the log must bring back. */
    private long readKeptFrom() throws IOException {
        String said = Files.exists(keptFrom()) ? Files.readString(keptFrom(), ISO_8859_1) : "";
        return ListFile.allIn(folder, list).stream()
                .mapToLong(ListFile::start)
                .filter(start -> said.equals(Long.toString(start)))
                .findAny()
                .orElse(0);
    }

    /** How many bytes the stream has had. */
    public synchronized long end() {
        return end;
    }

    /** Of the oldest record that it holds. */
    public synchronized long start() {
        return files.isEmpty() ? end : files.getFirst().start();
    }

    /** Whether it has a file to drop. */
    public synchronized boolean hasSeveral() {
        return files.size() > 1;
    }

    /** How much it holds up to there, without settlements. */
    public synchronized long refusalBytes(ListEnd through) {
        ListFile first = files.peekFirst();
        return first == null
                ? 0
                : through.bytes() - first.start() - (through.settlementBytes() - first.settlementBytesBefore());
    }

    /** Whatever it has beyond that place goes first, since a log that has lost its end may go on in another way. */
    public synchronized void append(ListEnd at, Bytes records) throws IOException {
        if (at.bytes() > end) {
            throw new IllegalStateException(folder + " ends at " + end + ", and its log goes on at " + at);
        }
        ListFile ifFirst = firstAt(at);
        if (at.bytes() < end) {
            cutTo(at.bytes());
        }
        if (files.isEmpty() || end - files.getLast().start() >= FILE_BYTES) {
            files.add(files.isEmpty() ? ifFirst : ListFile.at(list, at));
        }
        // Opened each time, since a node may have hundreds of logs, and this costs little beside an entry.
        try (FileChannel out = FileChannel.open(files.getLast().in(folder), CREATE, WRITE)) {
            for (int done = 0; done < records.length(); ) {
                int length = Math.min(WRITE_BYTES, records.length() - done);
                ByteBuffer next = ByteBuffer.wrap(records.array(), records.offset() + done, length);
                done += out.write(next, end - files.getLast().start() + done);
            }
        }
        end += records.length();
    }

    /** The oldest file of a list that had nothing before that place. It has lost no more than this one has. */
    private synchronized ListFile firstAt(ListEnd place) {
        long lost = files.isEmpty() ? place.count() : files.getFirst().countBefore();
        return ListFile.at(list, place).withCountBefore(Math.min(lost, place.count()));
    }

    private void cutTo(long position) throws IOException {
        end = position;
        while (!files.isEmpty() && files.getLast().start() >= position) {
            Files.delete(files.removeLast().in(folder));
        }
        if (!files.isEmpty()) {
            truncate(files.getLast());
        }
    }

    private void truncate(ListFile last) throws IOException {
        try (FileChannel file = FileChannel.open(last.in(folder), WRITE)) {
            file.truncate(end - last.start());
        }
    }

    /**
     * Deletes the oldest file, unless it is the only one. Returns whether it did.
     *
     * @param mostLost no more refusals than this are lost once it is gone, since the others were billed
     */
    public boolean dropOldest(long mostLost) throws IOException {
        synchronized (keeping) {
            long next;
            synchronized (this) {
                if (closed || !hasSeveral()) {
                    return false;
                }
                Files.delete(files.removeFirst().in(folder));
                ListFile first = files.getFirst();
                next = first.start();
                if (mostLost < first.countBefore()) {
                    Files.move(first.in(folder), first.withCountBefore(mostLost).in(folder));
                    files.addFirst(files.removeFirst().withCountBefore(mostLost));
                }
            }
            Files.writeString(keptFrom(), Long.toString(next));
            return true;
        }
    }

    /** Puts the list into a snapshot's folder, as it was when it ended there, but for what has been dropped since. */
    public void writeTo(Path snapshot, ListEnd then) throws IOException {
        synchronized (keeping) {
            List<ListFile> held = filesBefore(then);
            for (ListFile file : held) {
                long length = then.bytes() - file.start();
                Path source = length >= FILE_BYTES ? file.in(folder) : copy(file, (int) length);
                // Once the log is trimmed, only a peer could mend it.
                if (file.start() + Files.size(source) > checkedThrough) {
                    check(source);
                }
                Files.createLink(file.in(snapshot), source);
            }
            if (held.isEmpty() && then.bytes() > 0) {
                Files.createFile(firstAt(then).in(snapshot));
            }
            requireWhole(snapshot, list, then);
            checkedThrough = then.bytes();
        }
    }

    /** The copy is kept, so that the snapshots of a list that does not grow cost no writes. */
    private Path copy(ListFile file, int length) throws IOException {
        if (copiedThrough != file.start() + length) {
            copiedThrough = -1;
            Files.deleteIfExists(lastPart());
            try (InputStream in = Files.newInputStream(file.in(folder))) {
                if (Files.size(Files.write(lastPart(), in.readNBytes(length))) < length) {
                    throw new DamageException(file.in(folder) + " has lost its end");
                }
            }
            copiedThrough = file.start() + length;
        }
        return lastPart();
    }

    /** The list up to there, which stays readable whatever is dropped meanwhile. */
    public RefusalReader read(ListEnd through) throws IOException {
        synchronized (keeping) {
            return new RefusalReader(
                    folder, filesBefore(through), through, firstAt(through).countBefore());
        }
    }

    private synchronized List<ListFile> filesBefore(ListEnd place) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        return files.stream().filter(file -> file.start() < place.bytes()).toList();
    }

    private Path keptFrom() {
        return folder.resolve(list.stem + ".kept-from");
    }

    private Path lastPart() {
        return folder.resolve(list.stem + ".last-part");
    }

    /** From now on it touches no file, so the folder can be opened again. */
    @Override
    public void close() {
        synchronized (keeping) {
            synchronized (this) {
                closed = true;
            }
        }
    }
}
