package dev.switchyard.storage.identity;

import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The log indexes at which a snapshot may yet be taken. A file does not say which entry brought an identity, so none is joined
 * across one of them: a log that is lost back to its snapshot would call the lost events duplicates.
 */
final class SnapshotPoints {
    /** For each, the last entry up to it that may have an event. */
    private final TreeMap<Long, Long> lastEvents = new TreeMap<>();

    void add(long logIndex, long lastEventsIndex) {
        lastEvents.put(logIndex, lastEventsIndex);
    }

    void retain(Set<Long> logIndexes) {
        lastEvents.keySet().retainAll(logIndexes);
    }

    /** Whether one lies between the identities of two segments, whose generations have closed. */
    boolean separate(Segment older, Segment newer) {
        Long next = lastEvents.ceilingKey(endIndex(older));
        return next != null && next < endIndex(newer);
    }

    /** Whether a snapshot there needs the segment. The first after empty generations begins long before its identities do. */
    boolean needs(long logIndex, Segment segment) {
        return segment.generationEnd() != null
                && (endIndex(segment) <= logIndex
                        || segment.key().afterIndex() < lastEvents.getOrDefault(logIndex, logIndex));
    }

    /** Whether it may have identities from both sides of that index. */
    boolean straddles(long logIndex, Segment segment) {
        return needs(logIndex, segment) && endIndex(segment) > logIndex;
    }

    private static long endIndex(Segment segment) {
        return Objects.requireNonNull(segment.generationEnd()).index();
    }
}
