package dev.switchyard.storage.identity;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A store's volumes, oldest first. Each sealed segment is in exactly one, and starts as a volume of its own. */
final class Volumes implements AutoCloseable {
    private final List<Volume> all;
    private final Tail tail;
    private long serial;
    private long retirements;

    private List<Volume> fresh = List.of();
    private List<Volume> tabled = List.of();
    private List<Volume> onDisk = List.of();
    private TagTable[] tables = new TagTable[0];
    private long entries;
    private long entriesInMemory;
    private long memoryBytes;

    Volumes(List<Volume> found, Tail tail) {
        this.tail = tail;
        all = new ArrayList<>(found);
        changed();
    }

    /** Call it after any change to a volume. */
    void changed() {
        fresh = all.stream().filter(Volume::isFresh).toList();
        tabled = all.stream().filter(volume -> volume.table() != null).toList();
        onDisk = all.stream().filter(volume -> !volume.isInMemory()).toList();
        tables = tabled.stream().map(Volume::table).toArray(TagTable[]::new);
        entries = all.stream().mapToLong(Volume::entries).sum();
        entriesInMemory = inMemory().mapToLong(Volume::entries).sum();
        memoryBytes = inMemory().mapToLong(Volume::memoryBytes).sum();
    }

    List<Volume> all() {
        return all;
    }

    Stream<Volume> inMemory() {
        return all.stream().filter(Volume::isInMemory);
    }

    /** Those with a table in memory. */
    List<Volume> tabled() {
        return tabled;
    }

    /** Those of {@link #tabled}, in that order. */
    TagTable[] tables() {
        return tables;
    }

    List<Volume> onDisk() {
        return onDisk;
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

    /** That of the newest segment that has left the tail. */
    long tabledThroughSerial() {
        return fresh.isEmpty() ? serial : fresh.get(0).last().serial() - 1;
    }

    /** Rises whenever files are about to be deleted. */
    long retirements() {
        return retirements;
    }

    void add(Segment segment, List<Chunk> chunks, SegmentWriter writer) {
        segment.number(++serial);
        all.add(Volume.fresh(segment, chunks, writer));
        changed();
    }

    /** Takes in the tables that have been built for fresh volumes, and returns whether there were any. */
    boolean takeTables() {
        int taken = 0;
        for (; taken < fresh.size() && fresh.get(taken).takeTable(); taken++) {
            tail.release(fresh.get(taken).last().count());
        }
        if (taken > 0) {
            changed();
        }
        return taken > 0;
    }

    /** The oldest segments, up to the first that fails the test. */
    List<Segment> oldest(Predicate<Segment> test) {
        return segments().takeWhile(test).toList();
    }

    /** Forgets the oldest segments, and returns the files that are no longer needed. */
    List<Path> forget(List<Segment> oldest) {
        List<Path> files = new ArrayList<>(oldest.stream().map(Segment::file).toList());
        for (int left = oldest.size(); left > 0; ) {
            Volume volume = all.get(0);
            int count = Math.min(left, volume.segments().size());
            volume.forget(count);
            left -= count;
            if (volume.segments().isEmpty()) {
                discard(all.remove(0), files);
            }
        }
        retirements++;
        changed();
        return files;
    }

    /** Puts rebuilt volumes in the place of adjacent ones, and returns the files that are no longer needed. */
    List<Path> replace(List<Volume> old, List<Volume> rebuilt) {
        List<Path> files = new ArrayList<>();
        all.addAll(all.indexOf(old.get(0)), rebuilt);
        all.removeAll(old);
        Set<Segment> kept = Set.copyOf(Volume.segmentsOf(rebuilt));
        for (Segment segment : Volume.segmentsOf(old)) {
            if (!kept.contains(segment)) {
                segment.retire();
                files.add(segment.file());
            }
        }
        old.forEach(volume -> discard(volume, files));
        for (Volume volume : rebuilt) {
            volume.recount();
            TagFile file = volume.file();
            if (file != null) {
                files.remove(file.path());
            }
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
