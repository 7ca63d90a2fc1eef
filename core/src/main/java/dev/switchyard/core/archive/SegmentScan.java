package dev.switchyard.core.archive;

import dev.switchyard.core.timeline.BucketSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Goes through the segments that can have some events, in order, and proves that none is missing between them. */
public final class SegmentScan {
    private static final int MAX_AHEAD = 16;
    private static final long AHEAD_BYTES = 16 << 20;

    /** Log times, both included, and whose events are wanted there beside the backfills. */
    private record Stretch(long firstS, long lastS, BucketSet buckets) {}

    private final ArchivedLog log;
    private final SegmentHeader newest;
    private final ReadAhead readAhead;
    private final boolean withArrivals;
    private final Deque<Stretch> stretches = new ArrayDeque<>();
    private final Deque<Supplier<Segment>> started = new ArrayDeque<>();
    private @Nullable SegmentHeader last;
    private long lastBytes = AHEAD_BYTES;
    private boolean placed;
    private long next;
    private @Nullable SegmentScan first;
    private long beforeS = Long.MAX_VALUE;

    private SegmentScan(ArchivedLog log, SegmentHeader newest, ReadAhead readAhead, boolean withArrivals) {
        this.log = log;
        this.newest = newest;
        this.readAhead = readAhead;
        this.withArrivals = withArrivals;
        next = newest.oldest();
    }

    /** Of everything that was logged from one time through another. */
    public static SegmentScan ofLogTimes(
            ArchivedLog log, SegmentHeader newest, ReadAhead readAhead, long firstS, long lastS) {
        return ofLogTimes(log, newest, readAhead, firstS, lastS, BucketSet.ALL);
    }

    /** Likewise, but of the events that came in time, only some buckets'. */
    public static SegmentScan ofLogTimes(
            ArchivedLog log, SegmentHeader newest, ReadAhead readAhead, long firstS, long lastS, BucketSet buckets) {
        SegmentScan scan = new SegmentScan(log, newest, readAhead, true);
        scan.want(firstS, lastS, buckets);
        return scan;
    }

    /** Of some buckets' events, by their own times. */
    public static SegmentScan of(ArchivedLog log, SegmentHeader newest, ReadAhead readAhead, WantedEvents events) {
        SegmentScan scan = new SegmentScan(log, newest, readAhead, false);
        scan.want(events.firstLoggedS(), events.lastInTimeS(), events.buckets());
        for (BackfillSpan span : newest.backfills()) {
            if (span.latestS() >= events.earliestS() && span.earliestS() <= events.latestS()) {
                scan.want(Math.max(span.firstLoggedS(), events.firstLoggedS()), span.lastLoggedS(), BucketSet.NONE);
            }
        }
        return scan;
    }

    private void want(long firstS, long lastS, BucketSet buckets) {
        if (firstS <= lastS) {
            stretches.add(new Stretch(firstS, lastS, buckets));
        }
    }

    /** It gives an earlier archive's segments first, and of its own only what was logged before that time. */
    SegmentScan between(@Nullable SegmentScan earlier, long endS) {
        first = earlier;
        beforeS = endS;
        return this;
    }

    /** Null at the end. A segment may have other events too. */
    public @Nullable Segment next() {
        Segment earlier = first == null ? null : first.next();
        if (earlier != null) {
            return earlier;
        }
        first = null;
        boolean ended = (last != null && last.throughS() >= beforeS)
                || (!stretches.isEmpty() && stretches.element().firstS >= beforeS);
        Segment own = ended ? null : nextOwn();
        return own == null || own.header().from().timeS() >= beforeS ? null : own.before(beforeS);
    }

    private @Nullable Segment nextOwn() {
        while (last != null && !stretches.isEmpty() && last.throughS() > stretches.element().lastS) {
            stretches.remove();
            started.clear();
            placed = false;
        }
        if (stretches.isEmpty() || next > newest.number()) {
            return null;
        }
        Stretch stretch = stretches.element();
        if (!placed) {
            next = log.firstReaching(stretch.firstS, next, newest.number());
            placed = true;
        }
        long ahead = Math.min(MAX_AHEAD, 2 + AHEAD_BYTES / (1 + lastBytes));
        while (started.size() < ahead && next + started.size() <= newest.number()) {
            long number = next + started.size();
            started.add(readAhead.start(() -> log.read(number, stretch.buckets, withArrivals)));
        }
        Segment segment = started.remove().get();
        if (last != null
                && last.number() == next - 1
                && !last.to().equals(segment.header().from())) {
            throw log.segments.changed(next);
        }
        last = segment.header();
        lastBytes = segment.bytes();
        next++;
        return segment;
    }
}
