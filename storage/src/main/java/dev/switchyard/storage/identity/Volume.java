package dev.switchyard.storage.identity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Segments that are searched together. A new segment is a volume by itself, with a {@link TagTable}, which costs next to
 * nothing to make. Later a run of them gets an {@link IndexFile}, whose {@link Filter} takes far less memory.
 */
final class Volume implements AutoCloseable {
    /** The rest wait until the volumes that a new one replaces have left memory. */
    private static final int FIRST_LAYERS = 3;

    /** An index may name segments that this replica no longer has. */
    private final List<@Nullable Segment> byStamp;

    private final List<Segment> segments = new ArrayList<>();
    /** Its segment is in the {@link Tail} until it is written, which also builds its table. */
    private boolean fresh;

    private volatile @Nullable TagTable built;
    private @Nullable TagTable table;
    private final @Nullable IndexFile index;
    private final @Nullable OffHeap[] layers = new OffHeap[Filter.LAYERS];
    private volatile boolean damaged;
    private long entries;

    private Volume(List<@Nullable Segment> byStamp, @Nullable TagTable table, @Nullable IndexFile index) {
        this.byStamp = byStamp;
        this.table = table;
        this.index = index;
        byStamp.stream().filter(Objects::nonNull).forEach(segments::add);
        entries = Segment.entries(segments);
    }

    static Volume fresh(Segment segment, List<Chunk> chunks, SegmentWriter writer) {
        Volume volume = new Volume(new ArrayList<>(List.of(segment)), null, null);
        volume.fresh = true;
        writer.write(segment, chunks, table -> volume.built = table);
        return volume;
    }

    /** One without an index cannot be searched, so a start replaces it. */
    static Volume found(List<@Nullable Segment> byStamp, @Nullable IndexFile index) {
        return new Volume(byStamp, null, index);
    }

    /** Reads and checks the segments, and makes a volume of each, on any thread. */
    static List<Volume> tabled(List<Segment> segments) {
        List<Volume> made = new ArrayList<>();
        try {
            segments.forEach(each -> made.add(new Volume(new ArrayList<>(List.of(each)), TableSort.of(each), null)));
            return made;
        } catch (RuntimeException e) {
            made.forEach(Volume::close);
            throw e;
        }
    }

    /** Reads and checks the segments, and stores their index, on any thread. It holds at most about so much of its filter. */
    static Volume indexed(List<Segment> segments, double bitsEach, SegmentWriter writer) throws IOException {
        IndexFile index = IndexWriter.write(segments, writer);
        segments.forEach(Segment::dropDirectory);
        Volume volume = new Volume(new ArrayList<>(segments), null, index);
        double wanted = bitsEach * index.entries() / Byte.SIZE / index.filter().layerBytes();
        try {
            for (int layer = 0; layer < Math.min(FIRST_LAYERS, wanted); layer++) {
                volume.layers[layer] = index.readLayer(layer);
            }
        } catch (UncheckedIOException e) {
            // Filters asks for the rest again, and deals with the cause.
        }
        return volume;
    }

    static List<Segment> segmentsOf(List<Volume> volumes) {
        return volumes.stream().flatMap(volume -> volume.segments.stream()).toList();
    }

    static long entries(List<Volume> volumes) {
        return volumes.stream().mapToLong(volume -> volume.entries).sum();
    }

    long entries() {
        return entries;
    }

    /** Those that are remembered, oldest first. */
    List<Segment> segments() {
        return segments;
    }

    @Nullable
    TagTable table() {
        return table;
    }

    boolean isIndexed() {
        return index != null;
    }

    IndexFile index() {
        return Objects.requireNonNull(index);
    }

    /** Null if that layer of its filter is not in memory. */
    @Nullable
    OffHeap layer(int number) {
        return layers[number];
    }

    void setLayer(int number, @Nullable OffHeap memory) {
        layers[number] = memory;
    }

    /** Whether its index must be made again. */
    boolean isDamaged() {
        return damaged;
    }

    void markDamaged() {
        damaged = true;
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
        entries = Segment.entries(segments);
    }

    long memoryBytes() {
        return table != null
                ? table.memoryBytes() + last().memoryBytes()
                : Arrays.stream(layers)
                        .filter(Objects::nonNull)
                        .mapToLong(OffHeap::bytes)
                        .sum();
    }

    /**
     * Searches its files, on any thread, for the newest segment that has the identity.
     *
     * @throws DamagedFileException also if a segment has been deleted since the search was planned
     */
    @Nullable
    Segment holder(long high, int low, OpenFiles files) {
        return stamps(high, files)
                .mapToObj(byStamp::get)
                .filter(segment -> segment != null && segment.contains(high, low, files))
                .reduce((older, newer) -> newer)
                .orElse(null);
    }

    private IntStream stamps(long high, OpenFiles files) {
        if (index != null) {
            try {
                return index.stamps(high, files);
            } catch (DamagedFileException e) {
                markDamaged();
            }
        }
        return IntStream.range(0, byStamp.size());
    }

    /** Frees its memory. It can still be searched on disk. */
    @Override
    public void close() {
        takeTable();
        if (table != null) {
            table.close();
            table = null;
        }
        Arrays.stream(layers).filter(Objects::nonNull).forEach(OffHeap::free);
        Arrays.fill(layers, null);
    }
}
