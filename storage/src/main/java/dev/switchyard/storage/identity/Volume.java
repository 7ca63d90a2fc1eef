package dev.switchyard.storage.identity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run of segments with one table of tags, which is built at once and never changes. While the table is in memory it is
 * searched for every event, and after that the volume is searched on disk, by a {@link Sweep}.
 */
final class Volume implements Haystack, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);

    /** A stored table may name segments that this replica no longer has. */
    private final List<@Nullable Segment> byStamp;

    private final List<Segment> segments = new ArrayList<>();
    /** Its segment is in the {@link Tail} until it is written, which also builds its table. */
    private boolean fresh;

    private volatile @Nullable TagTable built;
    private @Nullable TagTable table;
    /** Null if it has a single segment, which is its own index on disk. */
    private final @Nullable TagFile file;

    private long entries;
    private long afterIndex;

    private Volume(List<@Nullable Segment> byStamp, @Nullable TagTable table, @Nullable TagFile file) {
        this.byStamp = byStamp;
        this.table = table;
        this.file = file;
        byStamp.stream().filter(Objects::nonNull).forEach(segments::add);
        recount();
    }

    static Volume fresh(Segment segment, List<Chunk> chunks, SegmentWriter writer) {
        Volume volume = new Volume(new ArrayList<>(List.of(segment)), null, null);
        volume.fresh = true;
        writer.write(segment, chunks, table -> volume.built = table);
        return volume;
    }

    /** It cannot be searched until it is {@link #load}ed, unless it stays on disk. */
    static Volume found(List<@Nullable Segment> byStamp, @Nullable TagFile file) {
        return new Volume(byStamp, null, file);
    }

    private static Volume of(Segment segment) {
        return new Volume(new ArrayList<>(List.of(segment)), TableSort.of(List.of(segment), null), null);
    }

    /** Reads and checks the segments, and stores their table, on any thread. */
    static Volume build(List<Segment> segments, SegmentWriter writer) throws IOException {
        if (segments.size() == 1) {
            return of(segments.get(0));
        }
        OffHeap stamps = OffHeap.unset(Segment.entries(segments));
        try {
            TagTable table = TableSort.of(segments, stamps);
            try {
                return new Volume(new ArrayList<>(segments), table, TagFile.write(table, stamps, segments, writer));
            } catch (IOException e) {
                table.close();
                throw e;
            }
        } finally {
            stamps.free();
        }
    }

    static List<Segment> segmentsOf(List<Volume> volumes) {
        return volumes.stream().flatMap(volume -> volume.segments.stream()).toList();
    }

    /** Those that are remembered, oldest first. */
    List<Segment> segments() {
        return segments;
    }

    long entries() {
        return entries;
    }

    /** All its identities came after this log index. */
    long afterIndex() {
        return afterIndex;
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
        return table != null || fresh;
    }

    boolean isFresh() {
        return fresh;
    }

    /** Takes a fresh one's table into use, and returns whether it was ready. */
    boolean takeTable() {
        if (!fresh || built == null) {
            return false;
        }
        table = built;
        fresh = false;
        return true;
    }

    Segment last() {
        return segments.get(segments.size() - 1);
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
        afterIndex = segments.stream()
                .mapToLong(segment -> segment.key().afterIndex())
                .min()
                .orElse(-1);
        entries = Segment.entries(segments);
    }

    long memoryBytes() {
        long held = table == null ? 0 : table.memoryBytes();
        return held + segments.stream().mapToLong(Segment::memoryBytes).sum();
    }

    /** The same with its table in memory, on any thread. If its file is damaged, each segment becomes a volume. */
    void load(Consumer<Volume> loaded) {
        if (file != null) {
            try {
                loaded.accept(new Volume(byStamp, file.load(), file));
                return;
            } catch (DamagedFileException e) {
                LOG.debug("Passing over an index: {}", e.getMessage());
            }
        }
        segments.forEach(segment -> loaded.accept(of(segment)));
    }

    /** Searches its files, without its table in memory. */
    @Override
    public boolean contains(long high, int low, OpenFiles files) {
        return file == null
                ? holds(0, high, low, files)
                : file.anyMatch(high, files, place -> at(place).contains(high, low, files));
    }

    /** Where the fingerprint of a tag in its table is. */
    Haystack at(int place) {
        TagFile stored = file;
        return stored == null ? this : (high, low, files) -> holds(stored.stamp(place, files), high, low, files);
    }

    private boolean holds(int stamp, long high, int low, OpenFiles files) {
        Segment segment = byStamp.get(stamp);
        return segment != null && segment.contains(high, low, files);
    }

    /** Frees its memory. It can still be searched on disk. */
    @Override
    public void close() {
        takeTable();
        if (table != null) {
            table.close();
            table = null;
        }
    }
}
