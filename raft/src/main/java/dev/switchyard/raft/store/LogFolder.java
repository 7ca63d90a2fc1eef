package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one Ratis log, for what Ratis does not do: repair, reads that bypass its cache, and folder syncs. */
public final class LogFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    /** Longer than Ratis ever makes a file. */
    private static final long STRETCHED_BYTES = LogFile.MAX_SEGMENT_BYTES + 2L * LogFile.MAX_STORED_ENTRY_BYTES;

    private final Path folder;
    private @Nullable Written written;

    private record Written(long first, RandomAccessFile file) {}

    /** Told of the entries whose files Ratis has just closed. */
    public interface Closed {
        void accept(long first, long last);
    }

    public LogFolder(Path folder) {
        this.folder = folder;
    }

    /**
     * Cuts the log at its first damage or gap, and drops it if it does not go on from what came before. That can lose
     * committed entries, so it is safe only behind the gate.
     *
     * @param before the last index of the snapshot or the archive
     * @param thorough whether to read every file, and not only the last two, where a crash leaves its marks
     * @return the index after the last entry
     */
    public long repair(long before, boolean thorough) throws IOException {
        List<LogFile> segments = segments();
        long next = before + 1;
        int kept = 0;
        // A crash during a trim can leave stray files before the part that matters.
        while (segments.size() > 1 && segments.get(0).last() <= before) {
            Files.delete(segments.remove(0).path());
        }
        for (LogFile segment : segments) {
            if (kept == 0 ? segment.first() > next : segment.first() != next) {
                break;
            }
            next = thorough || kept >= segments.size() - 2 ? cutAtDamage(segment) : segment.last() + 1;
            kept++;
        }
        for (LogFile segment : segments()) {
            if (next <= before + 1 || segment.first() >= next) {
                LOG.info("Dropping {}, which does not continue the log", segment.path());
                Files.delete(segment.path());
            }
        }
        Disk.sync(folder);
        return next;
    }

    /** Returns the index after the last good entry. */
    private long cutAtDamage(LogFile segment) throws IOException {
        LogFile.Intact intact = segment.check();
        long next = intact.next();
        if (next == segment.first()) {
            Files.delete(segment.path());
            return next;
        }
        try (FileChannel file = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
            // Also makes durable what a killed process left in the page cache, since Ratis takes it to be flushed.
            file.truncate(intact.bytes()).force(true);
        }
        if (segment.last() != LogFile.OPEN && next <= segment.last()) {
            LOG.warn("{} is damaged at entry {}; the log from there on will come from a peer", segment.path(), next);
            Disk.rename(segment.path(), folder.resolve(closedName(segment.first(), next - 1)));
        }
        return next;
    }

    static String closedName(long first, long last) {
        return "log_" + first + "-" + last;
    }

    public void dropEntries() throws IOException {
        for (LogFile segment : segments()) {
            Files.delete(segment.path());
        }
        Disk.sync(folder);
    }

    /** Reads from one file: at least one entry, or none if no file has that index. */
    public List<LogEntryProto> read(long from, long to, int maxBytes) throws IOException {
        for (LogFile segment : segments()) {
            if (segment.holds(from)) {
                return segment.read(from, to, maxBytes);
            }
        }
        return List.of();
    }

    /** Whether the files hold that very entry. */
    public boolean holds(Position position) throws IOException {
        try {
            return read(position.index(), position.index(), 1).stream()
                    .anyMatch(entry -> entry.getTerm() == position.term());
        } catch (LogFile.DamagedException e) {
            return false;
        }
    }

    /**
     * Called before each flush, to finish what Ratis does for a new file. It syncs the file's contents but not its name,
     * which a power cut could lose. And it writes zeros ahead of each entry unless the file is long enough already, so
     * the file is stretched, sparsely. Ratis cuts it back when it is done with it, which is how a roll shows here.
     */
    public synchronized void prepareIfRolled(Closed closed) throws IOException {
        Written before = written;
        if (before != null && before.file().length() == STRETCHED_BYTES) {
            return;
        }
        close();
        Disk.sync(folder);
        for (LogFile segment : segments()) {
            if (segment.last() == LogFile.OPEN) {
                written = new Written(
                        segment.first(), new RandomAccessFile(segment.path().toFile(), "rw"));
                written.file().setLength(STRETCHED_BYTES);
                if (before != null) {
                    closed.accept(before.first(), segment.first() - 1);
                }
            }
        }
    }

    public List<LogFile> segments() throws IOException {
        List<LogFile> segments = new ArrayList<>();
        for (Path file : Disk.list(folder)) {
            Matcher name = SEGMENT.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new LogFile(file, Long.parseLong(name.group(1)), LogFile.OPEN)
                                : new LogFile(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(LogFile::first));
        return segments;
    }

    @Override
    public synchronized void close() throws IOException {
        if (written != null) {
            written.file().close();
            written = null;
        }
    }
}
