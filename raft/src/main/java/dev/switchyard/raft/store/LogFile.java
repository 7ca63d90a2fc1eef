package dev.switchyard.raft.store;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** One file of a log, with the indexes that its name promises. */
public record LogFile(Path path, long first, long last) {
    public static final int MAX_STORED_ENTRY_BYTES = Replica.MAX_ENTRY_BYTES + 1024;
    public static final int MAX_SEGMENT_BYTES = 16 << 20;

    /** The last index of the file that is being written. */
    static final long OPEN = Long.MAX_VALUE;

    public boolean holds(long index) {
        return first <= index && index <= last;
    }

    /** Makes a closed file, which is synced. */
    public static LogFile write(Path path, List<LogEntryProto> entries) throws IOException {
        try (OutputStream output = Files.newOutputStream(path)) {
            output.write(SegmentReader.header());
            for (LogEntryProto entry : entries) {
                output.write(SegmentReader.framed(entry));
            }
        }
        Disk.sync(path);
        return new LogFile(
                path, entries.get(0).getIndex(), entries.get(entries.size() - 1).getIndex());
    }

    /** Shows each sound entry, also those behind damage, until the visitor returns false. */
    public void visitSound(Predicate<LogEntryProto> visitor) throws IOException {
        try (SegmentReader reader = new SegmentReader(path)) {
            LogEntryProto entry = reader.nextSound(first);
            while (entry != null && holds(entry.getIndex()) && visitor.test(entry)) {
                entry = reader.nextSound(entry.getIndex() + 1);
            }
        } catch (IOException e) {
            DamageException.require(e);
        }
    }

    /** About that many bytes of entries, up to any damage, and at least one unless the open file ends first. */
    public List<LogEntryProto> read(Position from, long to, int maxBytes, ReadOffsets offsets) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        try (SegmentReader reader = new SegmentReader(path)) {
            Long offset = offsets.find(this, from);
            if (offset == null) {
                reader.skip(from.index() - first);
            } else {
                reader.seek(offset);
            }
            long bytes = 0;
            for (long index = from.index();
                    index <= Math.min(to, last) && (entries.isEmpty() || bytes < maxBytes);
                    index++) {
                LogEntryProto entry = reader.next();
                if (entry == null && (last == OPEN || !entries.isEmpty())) {
                    break;
                }
                if (entry == null || entry.getIndex() != index) {
                    throw new DamageException(path + " is damaged at or before entry " + index);
                }
                entries.add(entry);
                bytes += entry.getSerializedSize();
            }
            if (!entries.isEmpty()) {
                Position next = new Position(entries.get(0).getTerm(), from.index() + entries.size());
                offsets.note(this, next, reader.goodBytes());
            }
        }
        return entries;
    }

    /** The part before the first damage, which ends before index {@code next}. */
    public record Intact(long next, long bytes) {}

    /** Where the last byte ends that is not known to be zero, or {@code from} if that is later. */
    long endWithoutZeros(long from) throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            byte[] rest = in.skip(from) == from ? in.readAllBytes() : new byte[0];
            int length = rest.length;
            while (length > 0 && rest[length - 1] == 0) {
                length--;
            }
            return from + length;
        } catch (IOException e) {
            DamageException.require(e);
            return Math.max(from, Files.size(path));
        }
    }

    boolean hasSoundEntryAfter(Intact part) throws IOException {
        try (SegmentReader reader = new SegmentReader(path)) {
            reader.seek(Math.max(part.bytes, reader.goodBytes()));
            return reader.nextSound(part.next) != null;
        }
    }

    public Intact check() throws IOException {
        return check(entry -> {});
    }

    /** @param each sees the entries of that part, whose bytes last only for the call */
    Intact check(Consumer<LogEntryProto> each) throws IOException {
        Intact intact = new Intact(first, 0);
        try (SegmentReader reader = new SegmentReader(path)) {
            intact = new Intact(first, reader.goodBytes());
            for (var entry = reader.borrowNext();
                    entry != null && entry.getIndex() == intact.next && intact.next <= last;
                    entry = reader.borrowNext()) {
                each.accept(entry);
                intact = new Intact(intact.next + 1, reader.goodBytes());
            }
        } catch (IOException e) {
            DamageException.require(e);
        }
        return intact;
    }
}
