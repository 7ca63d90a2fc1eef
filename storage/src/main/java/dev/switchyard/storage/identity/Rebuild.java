package dev.switchyard.storage.identity;

import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes one volume out of some adjacent ones, from their segments. Each table in memory costs a look-up a cache miss, and
 * each file costs every snapshot a link.
 *
 * @param groups their segments. Those of one group become one file.
 */
record Rebuild(List<Volume> old, List<List<Segment>> groups) {
    static final int TINY_SEGMENT_ENTRIES = 1 << 13;

    private static final int SMALL_SEGMENT_ENTRIES = 1 << 19;
    private static final int MERGED_ENTRIES = 1_500_000;
    /** Merging writes identities a second time, so a store with few files leaves them. */
    private static final int FEW_FILES = 96;
    /** Segments that are not tiny are left until a node with a replica of every log would have this many. */
    private static final int MANY_FILES_OF_ALL_LOGS = 6000;

    /** Bounds what look-ups cost a new leader until it has a {@link Screen}. */
    private static final int MOST_TABLES = 20;

    private static final int LEAST_MERGED = 4;
    private static final long LEAST_WASTED_ENTRIES = 1 << 15;

    /**
     * The one that is due, if any.
     *
     * @param served tells which volumes {@code lateness} no longer needs
     */
    static @Nullable Rebuild next(Volumes volumes, long served, int logs) {
        List<Volume> closed = volumes.full().stream()
                .filter(volume -> volume.last().generationEnd() != null)
                .toList();
        long files = volumes.segments().count();
        for (Volume volume : closed) {
            boolean worthMore =
                    files > MANY_FILES_OF_ALL_LOGS / logs && volume.last().isExpiredAt(served);
            long small = worthMore ? SMALL_SEGMENT_ENTRIES : TINY_SEGMENT_ENTRIES;
            Rebuild merge = files > FEW_FILES ? merging(volume, small) : null;
            if (merge != null) {
                return merge;
            }
            if (isMostlyEmpty(volume)) {
                return of(List.of(volume));
            }
        }
        return volumes.inMemory().size() > MOST_TABLES ? smallestPair(volumes.full()) : null;
    }

    private static Rebuild of(List<Volume> old) {
        return new Rebuild(
                old,
                old.stream()
                        .flatMap(volume -> volume.segments().stream())
                        .map(List::of)
                        .toList());
    }

    /** One that is emptying as it expires will soon be gone. */
    private static boolean isMostlyEmpty(Volume volume) {
        return volume.isInMemory()
                && volume.segments().size() == volume.nextStamp()
                && volume.capacity() - volume.entries() > Math.max(LEAST_WASTED_ENTRIES, volume.entries() / 4);
    }

    private static @Nullable Rebuild smallestPair(List<Volume> full) {
        List<Volume> best = null;
        for (int i = 1; i < full.size(); i++) {
            List<Volume> pair = List.of(full.get(i - 1), full.get(i));
            if (pair.stream().allMatch(Volume::isInMemory)
                    && pair.get(0).segments().size() + pair.get(1).segments().size() <= TagTable.STAMPS
                    && (best == null || entries(pair) < entries(best))) {
                best = pair;
            }
        }
        return best == null ? null : of(best);
    }

    private static long entries(List<Volume> volumes) {
        return volumes.stream().mapToLong(Volume::entries).sum();
    }

    /** Null unless it would leave far fewer files. */
    private static @Nullable Rebuild merging(Volume volume, long small) {
        List<Segment> segments = volume.segments();
        if (segments.size() < LEAST_MERGED || volume.entries() / segments.size() >= small) {
            return null;
        }
        List<List<Segment>> groups = new ArrayList<>();
        for (int from = 0;
                from < segments.size();
                from += groups.get(groups.size() - 1).size()) {
            groups.add(List.copyOf(segments.subList(from, endOfGroup(segments, from))));
        }
        return 2 * groups.size() <= segments.size() ? new Rebuild(List.of(volume), groups) : null;
    }

    /** A group is whole generations, or a single segment. An older release's stay as they are, since their times are bounds. */
    private static int endOfGroup(List<Segment> segments, int from) {
        int end = from + 1;
        long entries = 0;
        for (int i = from; i < segments.size() && segments.get(from).key().offset() == 0; i++) {
            Segment.Header header = segments.get(i).header();
            entries += header.count();
            if (entries > MERGED_ENTRIES || header.format() == SegmentFormat.UNDATED) {
                break;
            }
            end = header.end() == null ? end : i + 1;
        }
        return end;
    }

    long memoryBytes() {
        return TagTable.bytesWhileFilling(entries(old));
    }

    /** On any thread, while nothing is forgotten. */
    Volume run(SegmentWriter writer) throws IOException {
        boolean onDisk = !old.get(0).isInMemory();
        List<Segment> segments = new ArrayList<>();
        for (List<Segment> group : groups) {
            segments.add(group.size() == 1 ? group.get(0) : merge(group, writer));
        }
        if (groups.stream().anyMatch(group -> group.size() > 1)) {
            writer.syncFolder();
        }
        Volume built = Volume.build(segments);
        if (onDisk) {
            // A leader's screen knows nothing of it, so it must not return to memory.
            try (built) {
                built.store(writer);
            }
        }
        return built;
    }

    /** It is synced, since the files that it replaces may have been. */
    private static Segment merge(List<Segment> group, SegmentWriter writer) throws IOException {
        OpenSegment open = new OpenSegment();
        open.expect(2 * group.stream().mapToLong(Segment::count).sum());
        SegmentReader reader = new SegmentReader();
        long keepThrough = 0;
        long afterIndex = Long.MAX_VALUE;
        for (Segment part : group) {
            reader.read(part, batch -> open.add(batch, part.times()));
            keepThrough = Math.max(
                    keepThrough, Objects.requireNonNull(part.generationEnd()).keepThrough());
            afterIndex = Math.min(afterIndex, part.key().afterIndex());
        }
        Segment last = group.get(group.size() - 1);
        Segment.End end = Objects.requireNonNull(last.header().end());
        Segment merged = open.seal(
                writer.folder(),
                new Segment.Key(ThreadLocalRandom.current().nextLong(), afterIndex, 0),
                new Segment.End(end.index(), keepThrough, end.closedAtS()));
        try (FileOutputStream out = writer.create(merged.file())) {
            merged.writeTo(out);
            out.getChannel().force(true);
        }
        merged.markSynced();
        merged.number(last.serial());
        return merged;
    }
}
