package dev.switchyard.storage.identity;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A run of segments with one table of tags. The newest volume is filled as identities arrive. A full one never changes,
 * and is stored. While its table is in memory it is searched for every event, and after that only for events of its
 * times.
 */
final class Volume implements Haystack, AutoCloseable {
    /** A stored table may name segments that this replica no longer has. */
    private final List<@Nullable Segment> byStamp;

    private final List<Segment> segments = new ArrayList<>();
    private @Nullable TagTable table;
    private volatile @Nullable TagFile file;
    private EventTimes times = EventTimes.NONE;
    private long entries;

    private Volume(List<@Nullable Segment> byStamp, @Nullable TagTable table, @Nullable TagFile file) {
        this.byStamp = byStamp;
        this.table = table;
        this.file = file;
        byStamp.stream().filter(Objects::nonNull).forEach(segments::add);
        recount();
    }

    static Volume empty(TagTable table) {
        return new Volume(new ArrayList<>(), table, null);
    }

    /** It cannot be searched until it is {@link #loaded}, unless it has a file and stays on disk. */
    static Volume found(List<@Nullable Segment> byStamp, @Nullable TagFile file) {
        return new Volume(byStamp, null, file);
    }

    /** Reads and checks the segments, on any thread. */
    static Volume build(List<Segment> segments) {
        TagTable table =
                TagTable.withRoomFor(segments.stream().mapToLong(Segment::count).sum());
        try {
            Volume volume = empty(table);
            SegmentReader reader = new SegmentReader();
            segments.forEach(segment -> volume.add(segment, reader));
            return volume;
        } catch (RuntimeException e) {
            table.close();
            throw e;
        }
    }

    /** Those that are remembered, oldest first. */
    List<Segment> segments() {
        return segments;
    }

    long entries() {
        return entries;
    }

    EventTimes times() {
        return times;
    }

    @Nullable
    TagTable table() {
        return table;
    }

    @Nullable
    TagFile file() {
        return file;
    }

    boolean isInMemory() {
        return table != null;
    }

    long capacity() {
        return TagTable.capacity(Objects.requireNonNull(table).lines());
    }

    /** That of the segment which is added next. */
    int nextStamp() {
        return byStamp.size();
    }

    /** Null if it is forgotten. */
    @Nullable
    Segment stamped(int stamp) {
        return byStamp.get(stamp);
    }

    Segment last() {
        return segments.get(segments.size() - 1);
    }

    /** A segment is in hash order, so its tags go in as one sweep of the table, with no random cache misses. */
    void add(Segment segment, SegmentReader reader) {
        TagTable filling = Objects.requireNonNull(table);
        reader.read(segment, batch -> filling.insert(batch, byStamp.size()));
        byStamp.add(segment);
        segments.add(segment);
        entries += segment.count();
        times = times.and(segment.times());
    }

    /** Forgets its oldest segments. A search that is under way may still see them. */
    void forget(int count) {
        List<Segment> forgotten = segments.subList(0, count);
        forgotten.forEach(Segment::retire);
        forgotten.clear();
        for (int stamp = 0; stamp < byStamp.size(); stamp++) {
            Segment segment = byStamp.get(stamp);
            if (segment != null && segment.isRetired()) {
                byStamp.set(stamp, null);
            }
        }
        recount();
    }

    void recount() {
        entries = segments.stream().mapToLong(Segment::count).sum();
        times = segments.stream().map(Segment::times).reduce(EventTimes.NONE, EventTimes::and);
    }

    long memoryBytes() {
        return table == null
                ? 0
                : table.memoryBytes()
                        + segments.stream().mapToLong(Segment::memoryBytes).sum();
    }

    /** Writes and syncs a full volume's table, on any thread. */
    void store(SegmentWriter writer) throws IOException {
        TagTable full = Objects.requireNonNull(table);
        Segment.Key none = new Segment.Key(0, -1, -1);
        List<Segment.Key> keys = byStamp.stream()
                .map(segment -> segment == null ? none : segment.key())
                .toList();
        String name = TagFile.FILE_PREFIX + (segments.get(0).key().afterIndex() + 1) + "-"
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
        Path path = writer.folder().resolve(name);
        TagFile written = new TagFile(path, full.lines(), keys);
        try (FileOutputStream out = writer.create(path)) {
            written.write(full, out);
        } catch (IOException e) {
            Files.deleteIfExists(path);
            throw e;
        }
        file = written;
    }

    /** The same with its table in memory, on any thread. A file that is missing or damaged costs only a build. */
    Volume loaded() {
        TagFile stored = file;
        try {
            return stored == null ? build(segments) : new Volume(byStamp, stored.load(), stored);
        } catch (DamagedFileException e) {
            if (stored == null) {
                throw e;
            }
            return build(segments);
        }
    }

    /** Searches its file, whether or not the table is in memory too. */
    @Override
    public boolean contains(long high, int low, OpenFiles files) {
        return Objects.requireNonNull(file).anyMatch(high, files, stamp -> {
            Segment segment = byStamp.get(stamp);
            return segment != null && segment.contains(high, low, files);
        });
    }

    /** Frees its memory. A stored volume can still be searched on disk. */
    @Override
    public void close() {
        if (table != null) {
            table.close();
            table = null;
        }
    }
}
