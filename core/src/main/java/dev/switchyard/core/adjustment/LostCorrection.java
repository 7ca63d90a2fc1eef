package dev.switchyard.core.adjustment;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A correction that will never be finished, so that some adjusted totals in its span are known to be wrong or short.
 *
 * @param afterPosition of a restatement: the adjustments up to this one hold none of it
 * @param inherited whether it came with a backup. The events are not here, so no restatement puts it right.
 */
public record LostCorrection(
        Cause cause, long fromS, long untilS, BucketSet buckets, long afterPosition, boolean inherited) {
    public enum Cause {
        /** Recorded in part, and abandoned. */
        RESTATEMENT,
        /** The backfills of the one window that is the span stay as a replaced build made them. */
        RECOMPUTE,
        /** Accepted, but not yet adjustments when the backup was taken. */
        BACKFILLS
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
        return new LostCorrection(cause, fromS, untilS, buckets, afterPosition, true);
    }

    /** A null tenant means any. */
    public boolean mayConcern(@Nullable String tenant) {
        return tenant == null || buckets.contains(Partitioner.bucket(tenant));
    }

    public boolean concernsSize(long sizeS) {
        return cause != Cause.RECOMPUTE || sizeS == untilS - fromS;
    }

    boolean overlaps(WindowRun run) {
        return fromS < run.toS() && run.fromS() < untilS && concernsSize(run.sizeS());
    }

    boolean isPartOfRestatement(AdjustmentBlock block) {
        return cause == Cause.RESTATEMENT && new Unfinished.Span(fromS, untilS, afterPosition).holds(block);
    }

    /** For whoever wants an invoice of it. */
    public String describe() {
        String span = Instant.ofEpochSecond(fromS) + " to " + Instant.ofEpochSecond(untilS);
        String what = switch (cause) {
            case RESTATEMENT -> span + " is restated only in part, since `restate` was abandoned";
            case RECOMPUTE ->
                "the backfills of " + span + " are as a replaced build made them, since restating them was abandoned";
            case BACKFILLS ->
                span + " may lack accepted backfills, which were not adjustments yet when the backup was taken";
        };
        return inherited ? what : what + ". A `restate` of that span that finishes puts it right";
    }
}
