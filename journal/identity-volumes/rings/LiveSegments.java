package dev.switchyard.storage.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The segments that are remembered, oldest first, numbered in sequence. */
final class LiveSegments {
    private final List<Segment> segments = new ArrayList<>();
    private long firstSequence;
    private long entries;
    private long directoryBytes;

    void add(Segment segment) {
        segments.add(segment);
        entries += segment.count();
        directoryBytes += segment.directoryBytes();
    }

    /** Takes out the oldest generations, up to the first one that must be kept. */
    List<Segment> removeExpired(long served) {
        List<Segment> removed = oldestGenerations(end -> end.keepThrough() < served);
        segments.subList(0, removed.size()).clear();
        firstSequence += removed.size();
        entries -= removed.stream().mapToLong(Segment::count).sum();
        directoryBytes -= removed.stream().mapToLong(Segment::directoryBytes).sum();
        return removed;
    }

    List<Segment> through(long logIndex) {
        return oldestGenerations(end -> end.index() <= logIndex);
    }

    private List<Segment> oldestGenerations(Predicate<Segment.End> taken) {
        int count = 0;
        for (int i = 0; i < segments.size(); i++) {
            Segment.End end = segments.get(i).header().end();
            if (end != null) {
                if (!taken.test(end)) {
                    break;
                }
                count = i + 1;
            }
        }
        return List.copyOf(segments.subList(0, count));
    }

    Segment get(long sequence) {
        return segments.get((int) (sequence - firstSequence));
    }

    List<Segment> all() {
        return List.copyOf(segments);
    }

    long firstSequence() {
        return firstSequence;
    }

    long nextSequence() {
        return firstSequence + segments.size();
    }

    int count() {
        return segments.size();
    }

    long directoryBytes() {
        return directoryBytes;
    }

    long entries() {
        return entries;
    }
}
