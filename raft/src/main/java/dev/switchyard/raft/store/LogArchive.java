package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The log between the snapshot and the {@link LogFolder}. A start reads every file in that, so files that a start no longer
 * needs move here. All their entries are committed.
 */
public final class LogArchive {
    /** Each term starts a new file, so a file's name can give the term of all its entries. */
    private static final Pattern NAME = Pattern.compile("log_(\\d+)-(\\d+)_term_(\\d+)");

    public record Filed(LogFile file, long term) {}

    private final Path folder;
    private final NavigableMap<Long, Filed> byFirst = new ConcurrentSkipListMap<>();

    /** Keeps the files that follow on from the snapshot with no gap, and reads none of them. */
    public LogArchive(Path folder, long snapshotIndex, SetAside aside) throws IOException {
        this.folder = folder;
        Disk.createFolder(folder);
        for (Path path : Disk.list(folder)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                put(
                        new LogFile(path, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))),
                        Long.parseLong(name.group(3)));
            } else {
                Disk.delete(path);
            }
        }
        long next = snapshotIndex + 1;
        for (Filed filed : files()) {
            if (filed.file.holds(next)) {
                next = filed.file.last() + 1;
            } else if (filed.file.first() > next) {
                byFirst.remove(filed.file.first());
                aside.take(filed.file.path());
            } else {
                drop(filed);
            }
        }
    }

    private void put(LogFile file, long term) {
        byFirst.put(file.first(), new Filed(file, term));
    }

    private void drop(Filed filed) throws IOException {
        byFirst.remove(filed.file.first());
        Files.deleteIfExists(filed.file.path());
    }

    /** Oldest first. */
    public List<Filed> files() {
        return List.copyOf(byFirst.values());
    }

    /** -1 if it is empty. */
    public long lastIndex() {
        Map.Entry<Long, Filed> last = byFirst.lastEntry();
        return last == null ? -1 : last.getValue().file.last();
    }

    @Nullable
    public Filed find(long index) {
        Map.Entry<Long, Filed> floor = byFirst.floorEntry(index);
        return floor != null && floor.getValue().file.holds(index) ? floor.getValue() : null;
    }

    /** Links closed files of the recent log, whose own names may be deleted afterwards. */
    public void add(List<Filed> closed) throws IOException {
        for (Filed filed : closed) {
            LogFile file = filed.file;
            Path link = folder.resolve(LogFolder.closedName(file.first(), file.last()) + "_term_" + filed.term);
            put(new LogFile(Files.createLink(link, file.path()), file.first(), file.last()), filed.term);
        }
        Disk.sync(folder);
    }

    /** Returns the files from an index on to the recent log, newest first, so that a crash leaves no gap. */
    public void giveBack(long fromIndex, Path recentFolder) throws IOException {
        for (Filed filed : byFirst.descendingMap().values()) {
            LogFile file = filed.file;
            if (file.last() < fromIndex) {
                return;
            }
            Path own = recentFolder.resolve(LogFolder.closedName(file.first(), file.last()));
            if (!Files.exists(own)) {
                Files.move(file.path(), own);
            }
            drop(filed);
        }
    }

    public void dropThrough(long index) throws IOException {
        for (Filed filed : byFirst.headMap(index, true).values()) {
            if (filed.file.last() <= index) {
                drop(filed);
            }
        }
    }
}
