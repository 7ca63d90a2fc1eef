package dev.switchyard.core.worker;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Window;
import org.jspecify.annotations.Nullable;

/**
 * One run of a lane over one partition.
 *
 * @param cursorS the ledger already has every commit through this tick
 * @param attempt differs from every other run's
 * @param audit if set, the run computes this instead of the lane's own share
 */
public record Task(
        Lane lane,
        int partition,
        long cursorS,
        long attempt,
        @Nullable Scope audit) {
    /**
     * @param window any span of whole smallest windows
     * @param backfilledThrough the backfilled events of the entries up to this serial count too; 0 for none
     */
    public record Scope(Window window, BucketSet buckets, long backfilledThrough) {
        public Scope(Window window, BucketSet buckets) {
            this(window, buckets, 0);
        }

        boolean holds(Window smallest) {
            return smallest.startS() >= window.startS() && smallest.startS() < window.endS();
        }
    }
}
