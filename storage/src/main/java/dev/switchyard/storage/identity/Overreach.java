package dev.switchyard.storage.identity;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's last file that also has identities from after the snapshot, as release 0.3.0 joined them. If the log were
 * lost back to there, it would call the lost events duplicates. So the log is replayed while it has them, and the replica
 * makes itself a file without them, which every later start prefers.
 *
 * @param snapshotIndex where the replica's copy of the file is taken to end
 * @param throughIndex where it really ends
 */
record Overreach(long snapshotIndex, long throughIndex) {
    /** Null if it has been forgotten. Call it once every generation through {@link #throughIndex} has a table. */
    @Nullable
    Rebuild mend(Volumes volumes) {
        List<Segment> later = volumes.segments()
                .filter(segment -> segment.key().afterIndex() >= snapshotIndex
                        && segment.key().afterIndex() < throughIndex)
                .toList();
        for (Volume volume : volumes.all()) {
            if (endIndex(volume.last()) == snapshotIndex) {
                List<List<Segment>> groups =
                        volume.segments().stream().map(List::of).toList();
                return new Rebuild(List.of(volume), groups, later, volume.isIndexed());
            }
        }
        return null;
    }

    private static long endIndex(Segment segment) {
        Segment.End end = segment.generationEnd();
        return end == null ? Long.MAX_VALUE : end.index();
    }

    static void takeOut(List<Segment> later, Decoded all) {
        Long2LongHashMap lowByHigh = new Long2LongHashMap(Long.MAX_VALUE);
        try (SegmentReader reader = new SegmentReader()) {
            later.forEach(segment -> reader.read(segment, 0, 1, 1, some -> {
                for (int i = 0; i < some.size; i++) {
                    lowByHigh.put(some.highs[i], some.lows[i]);
                }
            }));
        }
        int kept = 0;
        for (int i = 0; i < all.size; i++) {
            // Only once, since an identity that counted twice is there twice.
            if (!lowByHigh.remove(all.highs[i], (long) all.lows[i])) {
                all.highs[kept] = all.highs[i];
                all.lows[kept++] = all.lows[i];
            }
        }
        all.size = kept;
    }
}
