package dev.switchyard.core.adjustment;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A correction that will never be finished, so that some adjusted totals in its span are known to be wrong or short.
 *
 * @param afterPosition of a restatement: the adjustments up to this one hold none of it
 * @param inherited whether it came with a backup. The events are not here, so no restatement puts it right.
 * @param sizeS of a late addition: the size of the windows that it is about; otherwise 0
 * @param owner of a late addition: the version whose recompute replaces those windows' rows
 */
public record LostCorrection(
        Cause cause,
        long fromS,
        long untilS,
        BucketSet buckets,
        long afterPosition,
        boolean inherited,
        long sizeS,
        @Nullable String owner) {
    public LostCorrection(
            Cause cause, long fromS, long untilS, BucketSet buckets, long afterPosition, boolean inherited) {
        this(cause, fromS, untilS, buckets, afterPosition, inherited, 0, null);
    }

    public enum Cause {
        /** Recorded in part, and abandoned. */
        RESTATEMENT,
        /** The backfills of the one window that is the span stay as a replaced build made them. */
        RECOMPUTE,
        /** Accepted, but not yet adjustments when the backup was taken. */
        BACKFILLS,
        /** Computed by a build that has {@linkplain LateAdditions added too late}. */
        LATE_ADDITION
    }

    static LostCorrection lateAddition(String owner, long sizeS, long fromS, long untilS, BucketSet buckets) {
        return new LostCorrection(Cause.LATE_ADDITION, fromS, untilS, buckets, 0, false, sizeS, owner);
    }

    LostCorrection between(long otherFromS, long otherUntilS) {
        return new LostCorrection(cause, otherFromS, otherUntilS, buckets, afterPosition, inherited, sizeS, owner);
    }

    /** What is left once the windows within that span are right. A late addition's can be put right one by one. */
    Stream<LostCorrection> without(long rightFromS, long rightUntilS) {
        if (inherited || cause != Cause.LATE_ADDITION) {
            return !inherited && rightFromS <= fromS && untilS <= rightUntilS ? Stream.empty() : Stream.of(this);
        }
        long firstS =
                Math.max(fromS, Window.containing(sizeS, rightFromS + sizeS - 1).startS());
        long endS = Math.min(untilS, Window.containing(sizeS, rightUntilS).startS());
        return firstS >= endS
                ? Stream.of(this)
                : Stream.of(between(fromS, firstS), between(endS, untilS)).filter(rest -> rest.fromS < rest.untilS);
    }

    static LostCorrection of(Unfinished.Span span) {
        return new LostCorrection(
                Cause.RESTATEMENT, span.fromS(), span.untilS(), BucketSet.ALL, span.afterPosition(), false);
    }

    static LostCorrection of(StaleBackfills.Stale stale) {
        Window window = stale.window();
        return new LostCorrection(
                Cause.RECOMPUTE, window.startS(), window.endS(), stale.buckets(), 0, !stale.canBeMended());
    }

    LostCorrection asInherited() {
        return new LostCorrection(cause, fromS, untilS, buckets, afterPosition, true, sizeS, owner);
    }

    /** A null tenant means any. */
    public boolean mayConcern(@Nullable String tenant) {
        return tenant == null || buckets.contains(Partitioner.bucket(tenant));
    }

    public boolean concernsSize(long askedS) {
        return cause == Cause.RECOMPUTE ? askedS == untilS - fromS : sizeS == 0 || askedS == sizeS;
    }

    boolean overlaps(WindowRun run) {
        return fromS < run.toS() && run.fromS() < untilS && concernsSize(run.sizeS());
    }

    boolean isPartOfRestatement(AdjustmentBlock block) {
        return cause == Cause.RESTATEMENT && new Unfinished.Span(fromS, untilS, afterPosition).holds(block);
    }

    /** For whoever wants an invoice of it. */
    public String describe() {
        boolean hasStart = fromS > Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND;
        String span =
                (hasStart ? Instant.ofEpochSecond(fromS) + " to " : "any time before ") + Instant.ofEpochSecond(untilS);
        String what = switch (cause) {
            case RESTATEMENT -> span + " is restated only in part, since `restate` was abandoned";
            case RECOMPUTE ->
                "the backfills of " + span + " are as a replaced build made them, since restating them was abandoned";
            case BACKFILLS ->
                span + " may lack accepted backfills, which were not adjustments yet when the backup was taken";
            case LATE_ADDITION -> span + " may lack additions, since a job made some after `process` had returned";
        };
        return inherited ? what : what + ". A `restate` of that span that finishes puts it right";
    }
}
