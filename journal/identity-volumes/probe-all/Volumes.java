package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store's volumes, oldest first. Each sealed segment is in exactly one. */
final class Volumes implements AutoCloseable {
    /** A new volume's share of the identities in memory. A larger one would mean fewer tables, and more empty slots. */
    private static final int SHARE = 4;

    private static final long LEAST_ENTRIES = 1 << 14;
    /** Up to here a store doubles, since empty slots cost less than files. */
    private static final long SMALL_STORE_ENTRIES = 1 << 19;
    /** As many as the stamps can name in the largest segments. */
    private static final long MOST_ENTRIES = 400_000_000;

    /** A volume of very small segments ends early, so that they can be merged. */
    private static final int MOST_TINY_SEGMENTS = 64;

    private final List<Volume> all;
    private @Nullable Volume filling;
    /** The tags in its table, with those of the open segment and of forgotten ones. */
    private long filled;

    private long serial;
    private long retirements;

    private List<Volume> inMemory = List.of();
    private List<Volume> onDisk = List.of();
    private TagTable[] tables = new TagTable[0];
    private EventTimes timesOnDisk = EventTimes.NONE;
    private long entries;
    private long entriesInMemory;
    private long memoryBytes;

    Volumes(List<Volume> found) {
        all = new ArrayList<>(found);
        changed();
    }

    /** Call it after any change to a volume. */
    void changed() {
        inMemory = all.stream().filter(Volume::isInMemory).toList();
        onDisk = all.stream().filter(volume -> !volume.isInMemory()).toList();
        tables = inMemory.stream().map(Volume::table).toArray(TagTable[]::new);
        timesOnDisk = onDisk.stream().map(Volume::times).reduce(EventTimes.NONE, EventTimes::and);
        entries = all.stream().mapToLong(Volume::entries).sum();
        entriesInMemory = inMemory.stream().mapToLong(Volume::entries).sum();
        memoryBytes = inMemory.stream().mapToLong(Volume::memoryBytes).sum();
    }

    List<Volume> all() {
        return all;
    }

    List<Volume> full() {
        return filling == null ? all : all.subList(0, all.size() - 1);
    }

    List<Volume> inMemory() {
        return inMemory;
    }

    /** Those of {@link #inMemory}, in that order. */
    TagTable[] tables() {
        return tables;
    }

    List<Volume> onDisk() {
        return onDisk;
    }

    EventTimes timesOnDisk() {
        return timesOnDisk;
    }

    Stream<Segment> segments() {
        return all.stream().flatMap(volume -> volume.segments().stream());
    }

    long entries() {
        return entries;
    }

    long entriesInMemory() {
        return entriesInMemory;
    }

    long memoryBytes() {
        return memoryBytes;
    }

    /** That of the newest segment. */
    long serial() {
        return serial;
    }

    /** Rises whenever files are about to be deleted. */
    long retirements() {
        return retirements;
    }

    /**
     * How many more identities the open segment may take. It starts a volume if none is filling.
     *
     * @param needed how many identities must be in memory
     */
    long room(long needed) {
        if (filling == null) {
            // The oldest volume is the next to leave, so counting it would make each new one larger than the last.
            long staying =
                    entriesInMemory - (inMemory.isEmpty() ? 0 : inMemory.get(0).entries());
            long held = Math.max(needed, staying);
            long share = Math.max(Math.min(held, SMALL_STORE_ENTRIES), held / SHARE);
            filling = Volume.empty(Math.max(LEAST_ENTRIES, Math.min(MOST_ENTRIES, share)));
            filled = 0;
            all.add(filling);
            changed();
        }
        return filling.capacity() - filled;
    }

    /** Tags what the open segment has taken. */
    void insert(Fingerprints identities, int from, int length) {
        Volume volume = Objects.requireNonNull(filling);
        Objects.requireNonNull(volume.table()).insert(identities, from, length, volume.nextStamp());
        filled += length;
    }

    void sealed(Segment segment) {
        Volume volume = Objects.requireNonNull(filling);
        segment.number(++serial);
        volume.add(segment);
        int stamps = volume.nextStamp();
        boolean tiny = stamps >= MOST_TINY_SEGMENTS && filled / stamps < Rebuild.TINY_SEGMENT_ENTRIES;
        if (filled == volume.capacity() || stamps == TagTable.STAMPS || tiny) {
            filling = null;
        }
        changed();
    }

    /** The oldest segments, up to the first that fails the test. */
    List<Segment> oldest(Predicate<Segment> test) {
        List<Segment> oldest = new ArrayList<>();
        for (Volume volume : all) {
            for (Segment segment : volume.segments()) {
                if (!test.test(segment)) {
                    return oldest;
                }
                oldest.add(segment);
            }
        }
        return oldest;
    }

    /**
     * Forgets the oldest segments, and returns the files that are no longer needed.
     *
     * @param openEntries how many the open segment has
     */
    List<Path> forget(List<Segment> oldest, int openEntries) {
        List<Path> files = new ArrayList<>(oldest.stream().map(Segment::file).toList());
        for (int left = oldest.size(); left > 0; ) {
            Volume volume = all.get(0);
            int count = Math.min(left, volume.segments().size());
            volume.forget(count);
            left -= count;
            if (volume.segments().isEmpty() && (!volume.equals(filling) || openEntries == 0)) {
                filling = volume.equals(filling) ? null : filling;
                discard(all.remove(0), files);
            }
        }
        retirements++;
        changed();
        return files;
    }

    /** Puts a rebuilt volume in the place of adjacent ones, and returns the files that are no longer needed. */
    List<Path> replace(List<Volume> old, Volume rebuilt) {
        List<Path> files = new ArrayList<>();
        all.add(all.indexOf(old.get(0)), rebuilt);
        all.removeAll(old);
        rebuilt.recount();
        for (Volume volume : old) {
            for (Segment segment : volume.segments()) {
                if (!rebuilt.segments().contains(segment)) {
                    segment.retire();
                    files.add(segment.file());
                }
            }
            discard(volume, files);
        }
        TagFile kept = rebuilt.file();
        if (kept != null) {
            files.remove(kept.path());
        }
        retirements++;
        changed();
        return files;
    }

    private static void discard(Volume volume, List<Path> files) {
        volume.close();
        TagFile file = volume.file();
        if (file != null) {
            files.add(file.path());
        }
    }

    @Override
    public void close() {
        all.forEach(Volume::close);
    }
}
