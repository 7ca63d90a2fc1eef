package dev.switchyard.raft.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recent files of one log, which a start reads. Older ones are in the {@link LogArchive}. */
public record LogFolder(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    /**
     * Cuts the log at its first damage or gap, and sets aside what does not go on from what came before. That can
     * take committed entries out of the log, so it is safe only behind the gate.
     *
     * @param before the last index of the snapshot or the archive
     * @return what is left, all of which has been checked, and is durable and in closed files
     */
    public LogIndex repair(long before, SetAside aside) throws IOException {
        List<LogFile> segments = segments();
        // A crash during a trim can leave stray files before the part that matters.
        while (segments.size() > 1 && segments.get(0).last() <= before) {
            Files.delete(segments.remove(0).path());
        }
        LogIndex index = new LogIndex();
        long next = segments.isEmpty()
                ? before + 1
                : Math.min(before + 1, segments.get(0).first());
        for (LogFile segment : segments) {
            if (segment.first() != next) {
                break;
            }
            LogFile.Intact kept = segment.check(index::add);
            if (mayHoldMore(segment, kept)) {
                keepWhole(segment, kept, aside);
            }
            next = closeAt(segment, kept);
            if (segment.last() != LogFile.OPEN && next <= segment.last()) {
                LOG.warn(
                        "{} is damaged at entry {}; the log from there on will come from a peer", segment.path(), next);
            }
        }
        boolean continues = next > before + 1;
        for (LogFile segment : segments()) {
            if (segment.last() <= before && !continues) {
                Files.delete(segment.path());
            } else if (!continues || segment.first() >= next) {
                aside.take(segment.path());
            }
        }
        Disk.sync(path);
        return continues ? index : new LogIndex();
    }

    /** An open file ends in zeros, and a kill may leave a part of an entry before them. */
    private static boolean mayHoldMore(LogFile segment, LogFile.Intact kept) throws IOException {
        if (segment.last() != LogFile.OPEN) {
            return kept.next() <= segment.last();
        }
        long moreBytes = segment.endWithoutZeros(kept.bytes()) - kept.bytes();
        return moreBytes > DirectFiles.BLOCK_BYTES || (moreBytes > 0 && segment.hasSoundEntryAfter(kept));
    }

    /** Sets the file aside, and leaves a copy of its intact part in its place. */
    private void keepWhole(LogFile segment, LogFile.Intact kept, SetAside aside) throws IOException {
        if (segment.last() == LogFile.OPEN
                && path.toFile().getUsableSpace() < 2L * LogFile.MAX_SEGMENT_BYTES
                && !segment.hasSoundEntryAfter(kept)) {
            return; // A full disk tears the last write, and must not keep the replica from starting.
        }
        Path draft = path.resolve("draft");
        try (FileChannel from = FileChannel.open(segment.path());
                FileChannel to = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
            for (long done = 0; done < Math.min(kept.bytes(), from.size()); ) {
                done += from.transferTo(done, kept.bytes() - done, to);
            }
            Disk.sync(to, true);
        }
        aside.link(segment.path());
        Disk.rename(draft, segment.path());
    }

    /** Makes a closed file of the part that is kept, and returns the index after it. */
    private long closeAt(LogFile segment, LogFile.Intact kept) throws IOException {
        if (kept.next() == segment.first()) {
            Files.delete(segment.path());
        } else if (kept.next() - 1 != segment.last()) {
            try (FileChannel file = FileChannel.open(segment.path(), WRITE)) {
                // Also makes durable what a killed process wrote and did not sync.
                Disk.sync(file.truncate(kept.bytes()), true);
            }
            Disk.rename(segment.path(), path.resolve(closedName(segment.first(), kept.next() - 1)));
        }
        return kept.next();
    }

    /** Removes the entries from an index on, newest first, so that a crash leaves no gap. All files must be closed. */
    void cutFrom(long index) throws IOException {
        List<LogFile> segments = segments();
        Collections.reverse(segments);
        for (LogFile segment : segments) {
            if (segment.last() >= index) {
                LogFile.Intact kept = new LogFile(segment.path(), segment.first(), index - 1).check();
                if (kept.next() < index) {
                    throw new DamageException(segment.path() + " is damaged at entry " + kept.next());
                }
                closeAt(segment, kept);
                Disk.sync(path);
            }
        }
    }

    /** Moves in closed files that go on from its last entry, oldest first, so that a crash leaves no gap. */
    public void extend(List<LogFile> files) throws IOException {
        for (LogFile file : files) {
            Disk.rename(file.path(), path.resolve(closedName(file.first(), file.last())));
        }
    }

    static String openName(long first) {
        return "log_inprogress_" + first;
    }

    static String closedName(long first, long last) {
        return "log_" + first + "-" + last;
    }

    public void dropEntries() throws IOException {
        for (LogFile segment : segments()) {
            Files.delete(segment.path());
        }
        Disk.sync(path);
    }

    public @Nullable LogFile find(long index) throws IOException {
        return segments().stream().filter(file -> file.holds(index)).findFirst().orElse(null);
    }

    public List<LogFile> segments() throws IOException {
        return filesIn(path, Matcher::matches);
    }

    /** @param named whether a match of a file's name against that of a recent file will do */
    static List<LogFile> filesIn(Path folder, Predicate<Matcher> named) throws IOException {
        List<LogFile> segments = new ArrayList<>();
        for (Path file : Disk.list(folder)) {
            Matcher name = SEGMENT.matcher(file.getFileName().toString());
            if (named.test(name)) {
                segments.add(
                        name.group(1) != null
                                ? new LogFile(file, Long.parseLong(name.group(1)), LogFile.OPEN)
                                : new LogFile(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(LogFile::first));
        return segments;
    }
}
