package dev.switchyard.storage.identity;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store's volumes, oldest first. Each sealed segment is in exactly one. */
final class Volumes implements AutoCloseable {
    /** A new volume's share of the identities in memory. A larger one would mean fewer tables, and more empty slots. */
    private static final int SHARE = 10;

    private static final long LEAST_ENTRIES = 1 << 14;
    /** Up to here a store doubles, since empty slots cost less than files. */
    private static final long SMALL_STORE_ENTRIES = 1 << 19;
    /** As many as the stamps can name in the largest segments. */
    private static final long MOST_ENTRIES = 400_000_000;

    /** A volume of very small segments ends early, so that they can be merged. */
    private static final int MOST_TINY_SEGMENTS = 64;

    private final List<Volume> all;
    private final Executor background;
    private final SegmentReader reader = new SegmentReader();
    private @Nullable Volume filling;
    /** The tags in its table, with those of forgotten segments. */
    private long filled;

    private @Nullable FutureTask<TagTable> next;
    private long nextCapacity;
    private long serial;
    private long retirements;

    private List<Volume> inMemory = List.of();
    private List<Volume> onDisk = List.of();
    private TagTable[] tables = new TagTable[0];
    private EventTimes timesOnDisk = EventTimes.NONE;
    private long entries;
    private long entriesInMemory;
    private long memoryBytes;

    Volumes(List<Volume> found, Executor background) {
        this.background = background;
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
        return memoryBytes + (next == null ? 0 : TagTable.bytesWhileFilling(nextCapacity));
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
     * How many identities the next segment may have.
     *
     * @param needed how many identities must be in memory
     */
    long room(long needed) {
        if (filling != null) {
            return filling.capacity() - filled;
        }
        if (next == null) {
            // The oldest volume is the next to leave, so counting it would make each new one larger than the last.
            long staying =
                    entriesInMemory - (inMemory.isEmpty() ? 0 : inMemory.get(0).entries());
            long held = Math.max(needed, staying);
            long share = Math.max(Math.min(held, SMALL_STORE_ENTRIES), held / SHARE);
            prepare(Math.max(LEAST_ENTRIES, Math.min(MOST_ENTRIES, share)));
        }
        return nextCapacity;
    }

    /** Clearing a large table takes tens of milliseconds, which another thread has until the first segment is sealed. */
    private void prepare(long entriesAtLeast) {
        nextCapacity = TagTable.capacity(TagTable.linesFor(entriesAtLeast));
        next = new FutureTask<>(() -> TagTable.withRoomFor(entriesAtLeast));
        background.execute(next);
    }

    private TagTable takeNext() {
        FutureTask<TagTable> prepared = Objects.requireNonNull(next);
        next = null;
        prepared.run();
        try {
            return prepared.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException("there is no memory for a table of identities", e);
        }
    }

    /** It must fit in the {@link #room}. */
    void add(Segment segment) {
        if (filling == null) {
            filling = Volume.empty(takeNext());
            filled = 0;
            all.add(filling);
        }
        segment.number(++serial);
        filling.add(segment, reader);
        filled += segment.count();
        int stamps = filling.nextStamp();
        boolean tiny = stamps >= MOST_TINY_SEGMENTS && filled / stamps < Rebuild.TINY_SEGMENT_ENTRIES;
        if (filled == filling.capacity() || stamps == TagTable.STAMPS || tiny) {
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
            if (volume.segments().isEmpty()) {
                if (volume.equals(filling)) {
                    filling = null;
                    if (openEntries > 0) {
                        prepare(Math.max(LEAST_ENTRIES, openEntries));
                    }
                }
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
        if (next != null) {
            takeNext().close();
        }
    }
}
