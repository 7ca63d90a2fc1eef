package dev.switchyard.raft.store;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * Places after the snapshot from which a machine can go on, one file each. They are never sent to a peer:
 * losing one only makes a start replay more of the log.
 */
public final class Bookmarks {
    private static final int FORMAT = 1;
    /** All are in memory at once, and earlier releases wrote some of 16 MiB. */
    private static final long MAX_LOADED_BYTES = 4L << 20;

    /** @param configuration the log entry of the group's configuration as of {@code last} */
    public record Bookmark(Position last, LogEntryProto configuration, Bytes state) {}

    private final Path folder;
    private final Set<Long> stored = new TreeSet<>();

    public Bookmarks(Path folder) {
        this.folder = folder;
    }

    /** The newest of those after the snapshot that pass their checksums, oldest first. It deletes all else. */
    public List<Bookmark> load(long snapshotIndex) throws IOException {
        Disk.createFolder(folder);
        List<Bookmark> found = new ArrayList<>();
        long bytes = 0;
        for (Path file :
                Disk.list(folder).stream().sorted(Comparator.reverseOrder()).toList()) {
            bytes += Files.size(file);
            Bookmark mark = bytes > MAX_LOADED_BYTES ? null : read(file);
            if (mark != null && mark.last.index() > snapshotIndex && file.equals(pathOf(mark.last.index()))) {
                found.add(0, mark);
                stored.add(mark.last.index());
            } else {
                Files.delete(file);
            }
        }
        return found;
    }

    public void write(Bookmark mark) throws IOException {
        Encoder out = new Encoder().putByte(FORMAT).putVarint(mark.last.term()).putVarint(mark.last.index());
        out.putBytes(Wire.encode(mark.configuration)).putBytes(mark.state);
        out.putFixed(checksum(out.array(), out.size()));
        stored.add(mark.last.index());
        Files.write(pathOf(mark.last.index()), out.bytes().copy());
    }

    /** Safe while the files change. */
    public void sync(long index) throws IOException {
        Disk.sync(pathOf(index));
        Disk.sync(folder);
    }

    /** Deletes those before an index that are not wanted. */
    public void thin(long beforeIndex, Set<Long> wanted) throws IOException {
        for (long index : List.copyOf(stored)) {
            if (index < beforeIndex && !wanted.contains(index)) {
                Files.deleteIfExists(pathOf(index));
                stored.remove(index);
            }
        }
    }

    private static @Nullable Bookmark read(Path file) throws IOException {
        try {
            return decode(Files.readAllBytes(file));
        } catch (IOException e) {
            DamageException.require(e);
            return null;
        }
    }

    private static @Nullable Bookmark decode(byte[] bytes) {
        int length = bytes.length - Long.BYTES;
        if (length <= 0 || bytes[0] != FORMAT || Decoder.fixedAt(bytes, length) != checksum(bytes, length)) {
            return null;
        }
        Decoder in = new Decoder(new Bytes(bytes, 1, length - 1));
        Position last = new Position(in.getVarint(), in.getVarint());
        return new Bookmark(last, Wire.decode(LogEntryProto.parser(), in.getBytes()), in.getBytes());
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }

    private Path pathOf(long index) {
        return folder.resolve(String.format(Locale.ROOT, "%020d", index));
    }
}
