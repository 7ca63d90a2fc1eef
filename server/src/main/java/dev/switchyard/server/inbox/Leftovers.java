package dev.switchyard.server.inbox;

import dev.switchyard.core.inbox.Sieve;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * The files in which one replica keeps what a {@link Sieve} has left of old entries. Each is written once, is named by its last
 * entry's index, and is linked into every snapshot until all its homes have had it. Any thread may call it, and it blocks.
 */
final class Leftovers {
    private static final String PREFIX = "left-";
    private static final int FORMAT = 1;

    private final Path folder;
    private final NavigableSet<Long> lastIndexes = new TreeSet<>();

    /** A backlog is read in order, a part of a file at a time. */
    private NavigableMap<Long, Bytes> lastRead = new TreeMap<>();

    /** @param folder for nothing else, and on the snapshots' disk */
    Leftovers(Path folder) {
        this.folder = folder;
    }

    /** Takes a snapshot's files, and gives their entries in order. */
    synchronized void restore(Path snapshot, BiConsumer<Long, Bytes> entries) throws IOException {
        for (Path file : Disk.list(snapshot)) {
            String name = file.getFileName().toString();
            if (name.startsWith(PREFIX)) {
                Files.createLink(Files.createDirectories(folder).resolve(name), file);
                lastIndexes.add(Long.parseLong(name.substring(PREFIX.length())));
            }
        }
        for (long last : lastIndexes) {
            readFile(last).forEach(entries);
        }
    }

    /** They follow all that it has. The next snapshot syncs them. */
    void add(NavigableMap<Long, Bytes> entries) throws IOException {
        Encoder out = new Encoder().putByte(FORMAT).putVarint(entries.size());
        entries.forEach((index, entry) -> out.putVarint(index).putBytes(entry));
        out.putFixed(checksum(out.bytes()));
        Files.createDirectories(folder);
        Files.write(fileOf(entries.lastKey()), out.bytes().copy());
        synchronized (this) {
            lastIndexes.add(entries.lastKey());
        }
    }

    /** Adds the leftovers of the first of those indexes, for as long as it has them. */
    synchronized void read(List<Long> indexes, List<Bytes> found) throws IOException {
        for (long index : indexes) {
            Long last = lastIndexes.ceiling(index);
            if (last == null) {
                return;
            }
            if (!lastRead.containsKey(index)) {
                lastRead = readFile(last);
            }
            Bytes entry = lastRead.get(index);
            if (entry == null) {
                throw new IOException("every home has had entry " + index);
            }
            found.add(entry);
        }
    }

    /** Deletes the files that end before the first index, and links those through the second into a new snapshot. */
    synchronized void keepIn(Path snapshot, long firstIndex, long throughIndex) throws IOException {
        for (long last : List.copyOf(lastIndexes.headSet(firstIndex))) {
            Files.deleteIfExists(fileOf(last));
            lastIndexes.remove(last);
            lastRead = new TreeMap<>();
        }
        for (long last : lastIndexes.headSet(throughIndex, true)) {
            Files.createLink(snapshot.resolve(PREFIX + last), fileOf(last));
        }
    }

    void delete() throws IOException {
        Disk.delete(folder);
    }

    private NavigableMap<Long, Bytes> readFile(long last) throws IOException {
        byte[] all = Files.readAllBytes(fileOf(last));
        Bytes body = new Bytes(all, 0, Math.max(0, all.length - Long.BYTES));
        if (body.isEmpty() || new Decoder(new Bytes(all, body.length(), Long.BYTES)).getFixed() != checksum(body)) {
            throw new Damage(fileOf(last) + " is damaged");
        }
        Decoder in = new Decoder(body).expectFormat(FORMAT, "an inbox's leftovers");
        NavigableMap<Long, Bytes> entries = new TreeMap<>();
        for (long left = in.getVarint(); left > 0; left--) {
            entries.put(in.getVarint(), in.getBytes());
        }
        return entries;
    }

    private static long checksum(Bytes bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes.array(), bytes.offset(), bytes.length());
        return sum.getValue();
    }

    private Path fileOf(long lastIndex) {
        return folder.resolve(PREFIX + lastIndex);
    }

    static final class Damage extends IOException {
        Damage(String message) {
            super(message);
        }
    }
}
