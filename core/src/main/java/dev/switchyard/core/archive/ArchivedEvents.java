package dev.switchyard.core.archive;

import dev.switchyard.core.timeline.BucketSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The events of one log that a cluster can read from archives: its own, and after a restore those of the clusters before it. Scans go
 * from one archive to the next, and give each event once.
 */
public final class ArchivedEvents {
    private final ArchivedLog log;
    private final SegmentHeader newest;
    private final ReadAhead readAhead;

    /** What was logged from then on is not this cluster's, or comes from a later archive. */
    private final long beforeS;

    /** It ends where this archive begins. */
    private final @Nullable ArchivedEvents earlier;

    private ArchivedEvents(
            ArchivedLog log,
            SegmentHeader newest,
            ReadAhead readAhead,
            long beforeS,
            @Nullable ArchivedEvents earlier) {
        this.log = log;
        this.newest = newest;
        this.readAhead = readAhead;
        this.beforeS = beforeS;
        this.earlier = earlier;
    }

    /** As far as one archive reaches now; null if it has nothing of the log. */
    public static @Nullable ArchivedEvents of(ArchivedLog log, ReadAhead readAhead) {
        SegmentHeader newest = log.newest();
        return newest == null ? null : new ArchivedEvents(log, newest, readAhead, Long.MAX_VALUE, null);
    }

    /** Without what was logged at that time or later. A lost cluster's archive has events that came after the state that was restored. */
    public ArchivedEvents before(long timeS) {
        return new ArchivedEvents(
                log, newest, readAhead, Math.min(beforeS, timeS), earlier == null ? null : earlier.before(timeS));
    }

    /** Whether it begins as it did at first. Once segments have expired, or after a gap, no earlier archive can join it. */
    public boolean hasItsBeginning() {
        return earlier == null ? newest.oldest() == 0 : earlier.hasItsBeginning();
    }

    /** With an earlier archive's events, if those reach to its own. A gap may have had backfills of any time, so it voids all before it. */
    public ArchivedEvents after(ArchivedEvents older) {
        if (earlier != null) {
            return new ArchivedEvents(log, newest, readAhead, beforeS, earlier.after(older));
        }
        long joinS = Math.min(beforeS, newest.wholeFromS());
        return hasItsBeginning() && older.wholeFromS() < joinS && joinS <= older.throughS()
                ? new ArchivedEvents(log, newest, readAhead, beforeS, older.before(joinS))
                : this;
    }

    /** It has every event that was logged at this time or later, and before {@link #throughS}. */
    public long wholeFromS() {
        return earlier == null ? newest.wholeFromS() : earlier.wholeFromS();
    }

    public long throughS() {
        return Math.min(beforeS, newest.throughS());
    }

    /** Of some buckets' events, by their own times. */
    public SegmentScan scan(WantedEvents events) {
        return joined(
                earlier == null ? null : earlier.scan(events),
                fromS -> SegmentScan.of(log, newest, readAhead, events.loggedFrom(fromS)));
    }

    /** With every identity of those buckets that the log took in from one log time through another. */
    public SegmentScan identities(BucketSet buckets, long firstS, long lastS) {
        return joined(
                earlier == null ? null : earlier.identities(buckets, firstS, lastS),
                fromS -> SegmentScan.ofLogTimes(log, newest, readAhead, Math.max(firstS, fromS), lastS, buckets));
    }

    private SegmentScan joined(@Nullable SegmentScan first, LongFunction<SegmentScan> ownFrom) {
        return ownFrom.apply(first == null ? 0 : newest.wholeFromS()).between(first, beforeS);
    }
}
