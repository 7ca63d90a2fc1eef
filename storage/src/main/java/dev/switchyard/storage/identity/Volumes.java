package dev.switchyard.storage.identity;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A store's volumes, oldest first. Each sealed segment is in exactly one, and starts as a volume of its own. */
final class Volumes implements AutoCloseable {
    private final List<Volume> all;
    private final Tail tail;
    private final Executor background;
    private long serial;
    private long changes;
    private long retirements;

    private List<Volume> fresh = List.of();
    private List<Volume> tabled = List.of();
    private List<Volume> indexed = List.of();
    private TagTable[] tables = new TagTable[0];
    private int segmentCount;
    private long entries;
    private long indexedEntries;
    private long unindexedEntries;
    private long tableBytes;

    Volumes(List<Volume> found, Tail tail, Executor background) {
        this.background = background;
        this.tail = tail;
        all = new ArrayList<>(found);
        changed();
    }

    private void changed() {
        fresh = all.stream().filter(Volume::isFresh).toList();
        tabled = all.stream().filter(volume -> volume.table() != null).toList();
        indexed = all.stream().filter(Volume::isIndexed).toList();
        tables = tabled.stream().map(Volume::table).toArray(TagTable[]::new);
        segmentCount = all.stream().mapToInt(volume -> volume.segments().size()).sum();
        entries = Volume.entries(all);
        unindexedEntries = entries - Volume.entries(indexed);
        indexedEntries =
                indexed.stream().mapToLong(volume -> volume.index().entries()).sum();
        tableBytes = tabled.stream().mapToLong(Volume::memoryBytes).sum();
        changes++;
    }

    List<Volume> all() {
        return all;
    }

    /** Rises with every change. */
    long changes() {
        return changes;
    }

    /** Those with a table in memory. */
    List<Volume> tabled() {
        return tabled;
    }

    /** Those of {@link #tabled}, in that order. */
    TagTable[] tables() {
        return tables;
    }

    List<Volume> indexed() {
        return indexed;
    }

    Stream<Segment> segments() {
        return all.stream().flatMap(volume -> volume.segments().stream());
    }

    int segmentCount() {
        return segmentCount;
    }

    long entries() {
        return entries;
    }

    /** With those that an index still has, though they are forgotten. */
    long indexedEntries() {
        return indexedEntries;
    }

    long unindexedEntries() {
        return unindexedEntries;
    }

    long tableBytes() {
        return tableBytes;
    }

    /** That of the newest segment that has left the tail. */
    long tabledThroughSerial() {
        return fresh.isEmpty() ? serial : fresh.get(0).last().serial() - 1;
    }

    /** Those of the oldest segment in the tail. Nothing in the tail is forgotten before it. */
    EventTimes firstTimesInTail() {
        return fresh.isEmpty() ? tail.times() : fresh.get(0).last().times();
    }

    /** How many of {@link #tabled} have no later serial. */
    int tablesThrough(long lastSerial) {
        int count = tabled.size();
        while (count > 0 && tabled.get(count - 1).last().serial() > lastSerial) {
            count--;
        }
        return count;
    }

    /** That of the newest segment in any index. */
    long indexedThroughSerial() {
        return indexed.isEmpty() ? 0 : indexed.get(indexed.size() - 1).last().serial();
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
                discard(List.of(all.remove(0)), files);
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
        all.removeAll(Set.copyOf(old));
        Set<Segment> kept = Set.copyOf(Volume.segmentsOf(rebuilt));
        for (Segment segment : Volume.segmentsOf(old)) {
            if (!kept.contains(segment)) {
                segment.retire();
                files.add(segment.file());
            }
        }
        discard(old, files);
        retirements++;
        changed();
        return files;
    }

    /** Giving much memory back to the kernel would hold up the store's thread. */
    private void discard(List<Volume> gone, List<Path> files) {
        gone.stream()
                .filter(Volume::isIndexed)
                .forEach(volume -> files.add(volume.index().path()));
        background.execute(() -> gone.forEach(Volume::close));
    }

    @Override
    public void close() {
        all.forEach(Volume::close);
    }
}
