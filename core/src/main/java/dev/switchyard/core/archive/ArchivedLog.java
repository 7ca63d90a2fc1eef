package dev.switchyard.core.archive;

import dev.switchyard.core.block.BlockSplitter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One log's segments. */
public final class ArchivedLog {
    /** How far a search looks past segments that are missing or changed. */
    private static final int MAX_DAMAGED = 256;

    final Series segments;
    final int log;

    public ArchivedLog(ObjectStore store, ArchiveOwner owner, int log) {
        this.log = log;
        segments = new Series(store, owner, prefixOf(log));
    }

    public static String prefixOf(int log) {
        return "logs/" + log + "/";
    }

    /** Null if it has none. */
    public @Nullable SegmentHeader newest() {
        OptionalLong number = segments.newest();
        return number.isPresent() ? header(number.getAsLong()) : null;
    }

    SegmentHeader header(long number) {
        return SegmentHeader.decode(segments.head(number).header);
    }

    /** With every backfill, and at least those buckets' other events. */
    Segment read(long number, BucketSet buckets, boolean withArrivals) {
        Series.Head head = segments.head(number);
        int slices = head.sections() - Segment.FIRST_SLICE;
        IntSummaryStatistics wanted = buckets.stream()
                .map(bucket -> Segment.FIRST_SLICE + BlockSplitter.partOf(bucket, slices))
                .summaryStatistics();
        return new Segment(
                SegmentHeader.decode(head.header),
                head.read(Segment.BACKFILLS, Segment.BACKFILLS + 1).get(0),
                withArrivals ? head.read(Segment.ARRIVALS, Segment.ARRIVALS + 1).get(0) : Bytes.EMPTY,
                buckets.isEmpty() ? List.of() : head.read(wanted.getMin(), wanted.getMax() + 1));
    }

    /** The first segment that can have events of that log time or later. It may be a damaged one, if that cannot be ruled out. */
    long firstReaching(long loggedS, long least, long most) {
        while (least < most) {
            long middle = (least + most) >>> 1;
            SegmentHeader sound = firstSound(middle, most);
            if (sound != null && sound.to().timeS() < loggedS) {
                least = Math.min(most, sound.number() + 1);
            } else if (sound != null && sound.from().timeS() < loggedS) {
                return sound.number();
            } else {
                most = middle;
            }
        }
        return least;
    }

    /** A log time from which the log has served for so long, and no later than the guess. */
    public long servedBeforeS(SegmentHeader last, long spanS, long guessS) {
        for (long timeS = guessS; ; ) {
            long number = firstReaching(timeS, last.oldest(), last.number());
            SegmentHeader before = number > last.oldest() ? firstSound(number - 1, number - 1) : null;
            if (before == null || before.served() == 0 || last.served() == 0) {
                return timeS;
            }
            long lackingS = spanS - (last.served() - before.served());
            if (lackingS <= 0) {
                return before.throughS();
            }
            timeS = Math.max(0, before.throughS() - lackingS);
        }
    }

    /** Damage must fail only the reads that need the damaged segment. */
    private @Nullable SegmentHeader firstSound(long least, long most) {
        for (long number = least; number <= Math.min(most, least + MAX_DAMAGED); number++) {
            try {
                return header(number);
            } catch (ArchiveException e) {
                if (!e.isLasting()) {
                    throw e;
                }
            }
        }
        return null;
    }
}
