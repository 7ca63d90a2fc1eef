package dev.switchyard.storage.identity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes some adjacent volumes anew, from their segments. Each table costs memory, each index costs every look-up a cache
 * miss, and each file costs every snapshot a link.
 *
 * @param groups their segments. Those of one group become one file.
 * @param without their identities are taken out of the last group, for an {@link Overreach}
 * @param indexed whether the result is one volume with an index, or one with a table for each segment
 */
record Rebuild(List<Volume> old, List<List<Segment>> groups, List<Segment> without, boolean indexed) {
    /** These two bound what a start must read, and what look-ups cost a new leader until it has a {@link Screen}. */
    private static final int MOST_TABLES = 256;

    private static final int MOST_TABLED_ENTRIES = 1 << 28;
    /** Past this, indexes are merged if that makes them far larger: see {@code journal/identities-for-a-day.md}. */
    private static final int FEW_INDEXES = 8;

    private static final double WORTHWHILE_GAIN = 3.3;
    private static final int MOST_INDEXES = 32;
    /** An index is kept until its last segment is forgotten, so it must stay a share of the store. */
    private static final int MOST_MERGED_VOLUMES = 8;

    private static final int MOST_ENTRIES = 1_500_000_000;
    private static final int TINY_ENTRIES = 1 << 13;
    private static final int SMALL_ENTRIES = 1 << 19;
    static final int JOINED_ENTRIES = 1_500_000;
    private static final int LEAST_JOINED = 16;
    /** Joining writes identities a second time, so a store with few files leaves them. */
    private static final int FEW_FILES = 96;
    /** Segments that are not tiny are left until a node with a replica of every log would have this many. */
    private static final int MANY_FILES_OF_ALL_LOGS = 6000;

    private static Rebuild indexing(List<Volume> old) {
        return new Rebuild(
                List.copyOf(old), Volume.segmentsOf(old).stream().map(List::of).toList(), List.of(), true);
    }

    /** How many identities a new index gets. A log that is busier than the node's others needs larger ones. */
    static long volumeEntries(Volumes volumes, MemoryShare share) {
        return Math.min(MOST_TABLED_ENTRIES, Math.max(share.volumeEntries(), volumes.entries() / MemoryShare.VOLUMES));
    }

    /**
     * The one that is due, if any.
     *
     * @param served tells which volumes {@code lateness} no longer needs
     */
    static @Nullable Rebuild next(Volumes volumes, SnapshotPoints points, long served, int logs, long volumeEntries) {
        List<Volume> all = volumes.all();
        for (int from = 0, end; from < all.size(); from = Math.max(end, from + 1)) {
            end = endOfUnindexed(all, from, volumeEntries);
            List<Volume> run = all.subList(from, end);
            boolean enclosed = end < all.size() && all.get(end).isIndexed();
            if (all.get(from).isDamaged()) {
                return indexing(List.of(all.get(from)));
            } else if (!run.isEmpty()
                    && (enclosed || run.size() == MOST_TABLES || Volume.entries(run) >= volumeEntries)) {
                return indexing(run);
            }
        }
        int files = volumes.segmentCount();
        boolean many = files > MANY_FILES_OF_ALL_LOGS / logs;
        Predicate<Volume> hasSmallFiles = volume -> !volume.isFresh()
                && volume.entries() / volume.segments().size()
                        < (many && volume.last().isExpiredAt(served) ? SMALL_ENTRIES : TINY_ENTRIES);
        Rebuild join = files > FEW_FILES ? joiningFiles(all, points, hasSmallFiles) : null;
        return join == null && volumes.indexed().size() > FEW_INDEXES ? mergingIndexes(volumes, volumeEntries) : join;
    }

    /** Of as many volumes without an index as one index should take. */
    static int endOfUnindexed(List<Volume> all, int from, long volumeEntries) {
        int end = from;
        for (long entries = 0;
                end < Math.min(all.size(), from + MOST_TABLES) && entries < Math.max(1, volumeEntries);
                end++) {
            if (all.get(end).isIndexed() || all.get(end).isFresh()) {
                break;
            }
            entries += all.get(end).entries();
        }
        return end;
    }

    /**
     * The run whose largest index grows most, so that no identity is read often. Among runs that are about as good it
     * takes the oldest, which leaves no small index between two large ones.
     */
    private static @Nullable Rebuild mergingIndexes(Volumes volumes, long volumeEntries) {
        List<Volume> all = volumes.all();
        long mostEntries = Math.min(MOST_ENTRIES, MOST_MERGED_VOLUMES * volumeEntries);
        double leastGain = volumes.indexed().size() > MOST_INDEXES ? 1 : WORTHWHILE_GAIN;
        List<Volume> best = List.of();
        int bestFrom = -1;
        double bestGain = 0;
        for (int from = 0; from < all.size(); from++) {
            int longest = endOfRun(all, from, mostEntries, Volume::isIndexed);
            long entries = all.get(from).entries();
            long largest = entries;
            for (int last = from + 1; last < longest; last++) {
                entries += all.get(last).entries();
                largest = Math.max(largest, all.get(last).entries());
                double gain = (double) entries / largest;
                if (gain >= leastGain && gain >= (from == bestFrom ? bestGain : 1.25 * bestGain)) {
                    bestGain = gain;
                    bestFrom = from;
                    best = List.copyOf(all.subList(from, last + 1));
                }
            }
        }
        return best.isEmpty() ? null : indexing(best);
    }

    /** The first run that would leave far fewer files. */
    private static @Nullable Rebuild joiningFiles(
            List<Volume> all, SnapshotPoints points, Predicate<Volume> hasSmallFiles) {
        for (int from = 0, end; from < all.size(); from = Math.max(end, from + 1)) {
            end = endOfRun(all, from, JOINED_ENTRIES, hasSmallFiles);
            List<Volume> run = List.copyOf(all.subList(from, end));
            List<Segment> segments = Volume.segmentsOf(run);
            List<List<Segment>> groups = new ArrayList<>();
            for (int first = 0;
                    first < segments.size();
                    first += groups.get(groups.size() - 1).size()) {
                groups.add(segments.subList(first, endOfGroup(segments, first, points)));
            }
            boolean enough = segments.size() >= LEAST_JOINED || Volume.entries(run) > SMALL_ENTRIES;
            if (enough && 2 * groups.size() <= segments.size()) {
                return new Rebuild(run, groups, List.of(), run.get(0).isIndexed());
            }
        }
        return null;
    }

    /** All or none of a run are indexed, and one index can name its segments. Only its first volume may be too large. */
    private static int endOfRun(List<Volume> all, int from, long mostEntries, Predicate<Volume> fit) {
        long entries = 0;
        int segments = 0;
        for (int end = from; end < all.size(); end++) {
            Volume volume = all.get(end);
            entries += volume.entries();
            segments += volume.segments().size();
            if (!fit.test(volume)
                    || volume.isIndexed() != all.get(from).isIndexed()
                    || segments > IndexFile.STAMPS
                    || (end > from && entries > mostEntries)) {
                return end;
            }
        }
        return all.size();
    }

    /** A group is whole generations, or a single segment. An older release's stay as they are, since their times are bounds. */
    private static int endOfGroup(List<Segment> segments, int from, SnapshotPoints points) {
        int end = from + 1;
        long entries = 0;
        for (int i = from; i < segments.size() && segments.get(from).key().offset() == 0; i++) {
            Segment.Header header = segments.get(i).header();
            entries += header.count();
            if (entries > JOINED_ENTRIES
                    || header.format() == SegmentFormat.UNDATED
                    || segments.get(i).generationEnd() == null
                    || points.separate(segments.get(from), segments.get(i))) {
                break;
            }
            end = header.end() == null ? end : i + 1;
        }
        return end;
    }

    /** On any thread, while nothing is forgotten. */
    List<Volume> run(double filterBits, SegmentWriter writer) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (List<Segment> group : groups) {
            List<Segment> unwanted = segments.size() == groups.size() - 1 ? without : List.of();
            segments.add(group.size() == 1 && unwanted.isEmpty() ? group.get(0) : join(group, unwanted, writer));
        }
        if (!without.isEmpty() || groups.stream().anyMatch(group -> group.size() > 1)) {
            writer.syncFolder();
        }
        return indexed ? List.of(Volume.indexed(segments, filterBits, writer)) : Volume.tabled(segments);
    }

    /** It is synced, since the files that it replaces may have been. */
    private static Segment join(List<Segment> group, List<Segment> without, SegmentWriter writer) throws IOException {
        Decoded all = new Decoded();
        EventTimes times = EventTimes.NONE;
        long keepThrough = Long.MIN_VALUE;
        long afterIndex = Long.MAX_VALUE;
        for (Segment part : group) {
            try (SegmentReader reader = new SegmentReader()) {
                reader.read(part, 0, 1, 1, all::append);
            }
            times = times.and(part.times());
            keepThrough = Math.max(
                    keepThrough, Objects.requireNonNull(part.generationEnd()).keepThrough());
            afterIndex = Math.min(afterIndex, part.key().afterIndex());
        }
        if (!without.isEmpty()) {
            Overreach.takeOut(without, all);
        }
        Segment last = group.get(group.size() - 1);
        Segment.End end = Objects.requireNonNull(last.header().end());
        Segment joined = Segment.of(
                writer.folder(),
                new Segment.Key(ThreadLocalRandom.current().nextLong(), afterIndex, 0),
                all.size,
                times,
                new Segment.End(end.index(), keepThrough, end.closedAtS()));
        List<Chunk> chunks = new ArrayList<>();
        try {
            for (int from = 0; from < all.size; from += Chunk.ENTRIES) {
                int until = Math.min(all.size, from + Chunk.ENTRIES);
                chunks.add(new Chunk(OffHeap.unset(Chunk.BYTES), from, all, from, until));
            }
            writer.writeNow(joined, chunks, true).close();
        } finally {
            chunks.forEach(chunk -> chunk.memory().free());
        }
        joined.number(last.serial());
        return joined;
    }
}
