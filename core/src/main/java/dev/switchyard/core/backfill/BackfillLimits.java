package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentSlice;

/**
 * How much of one log's backfills is in memory at once, in bytes.
 *
 * @param slice what one offer to the ledger holds
 * @param rows what one run may make of several events
 * @param entries a portion takes no further entry once it has so much
 * @param step the tables in which a step adds its portions up
 * @param bulkEvents no bytes: so many in quick succession are a large backfill, which {@link Gathering} makes wait
 */
public record BackfillLimits(int slice, int rows, int entries, int step, int bulkEvents) {
    /** For the smallest heap. */
    public static final BackfillLimits LEAST = within(0, 1);

    /** The ledger stores a step's blocks in one go, and windows wait meanwhile. It has one for each window and bucket. */
    static final int MOST_BLOCKS = 32 * 1024;

    /** Half of what a log takes before it answers backfills with {@code unknown}. */
    static final int MOST_ENTRIES = 4 * 1024;

    /** Of all logs together. One request holds fewer, and so shows at once. */
    private static final int BULK_EVENTS = 120_000;

    /** All that the log holds comes to about four times its step. */
    public static BackfillLimits within(long memoryBytes, int logs) {
        int step = (int) Math.max(2 << 20, Math.min(48 << 20, memoryBytes / 4));
        return new BackfillLimits(
                AdjustmentSlice.MAX_BYTES,
                Math.max(1 << 20, step / 8),
                step / 6,
                step,
                Math.max(1, BULK_EVENTS / logs));
    }

    /** A step that is measured against its windows' totals sends its rows to the ledger in one call, so it stays small. */
    BackfillLimits forPlan(BackfillPlan plan) {
        return plan.needsTotals()
                ? new BackfillLimits(slice, Math.min(rows, LEAST.rows), entries, Math.min(step, LEAST.step), bulkEvents)
                : this;
    }
}
