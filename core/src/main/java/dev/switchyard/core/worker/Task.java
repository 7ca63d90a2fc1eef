package dev.switchyard.core.worker;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a lane over one partition.
 *
 * @param cursorS the ledger already has every commit through this tick
 * @param attempt differs from every other run's
 * @param audit if set, the run computes this instead of the lane's own share
 * @param events which of each block's it computes; fewer than all only for a part of a backfill
 * @param buckets it computes no others; fewer than all only for a backfill
 */
public record Task(
        Lane lane,
        int partition,
        long cursorS,
        long attempt,
        @Nullable Scope audit,
        EventRange events,
        BucketSet buckets) {
    public Task(Lane lane, int partition, long cursorS, long attempt, @Nullable Scope audit) {
        this(lane, partition, cursorS, attempt, audit, EventRange.ALL, BucketSet.ALL);
    }

    /**
     * @param window any span of whole smallest windows
     * @param backfilled the backfilled events up to it count too
     * @param onlyBackfilled whether no others do
     * @param tenant if set, the job gets no other's events. Nodes send it from the third cluster version on.
     */
    public record Scope(
            Window window,
            BucketSet buckets,
            BackfillCursor backfilled,
            boolean onlyBackfilled,
            @Nullable String tenant) {
        public Scope(Window window, BucketSet buckets, BackfillCursor backfilled, boolean onlyBackfilled) {
            this(window, buckets, backfilled, onlyBackfilled, null);
        }

        public Scope(Window window, BucketSet buckets) {
            this(window, buckets, BackfillCursor.START, false);
        }

        /** That tenant's part of it, as nearly as the cluster's version can say; all of it for null. */
        public Scope of(@Nullable String named, int clusterVersion) {
            return new Scope(
                    window,
                    named == null
                            ? buckets
                            : buckets.intersection(BucketSet.of(IntStream.of(Partitioner.bucket(named)))),
                    backfilled,
                    onlyBackfilled,
                    clusterVersion >= ClusterVersion.THIRD ? named : null);
        }

        public Scope piece(Window span, BucketSet some) {
            return new Scope(span, buckets.intersection(some), backfilled, onlyBackfilled, tenant);
        }

        boolean holds(Window smallest) {
            return smallest.startS() >= window.startS() && smallest.startS() < window.endS();
        }
    }
}
