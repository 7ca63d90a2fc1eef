package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.WindowRun;
import java.util.List;

/**
 * How the corrections of some windows stood at one point of the ledger. A reader takes the adjustments through its position.
 *
 * @param sealed whether all the windows had sealed. Until then a recompute can still make their backfills stale.
 * @param stale whether some of their backfills are {@linkplain StaleBackfills yet to be put right}
 * @param unfinished all spans that are restated in part
 * @param lost those that overlap the windows
 */
public record InvoiceStanding(
        long position, boolean sealed, boolean stale, List<Unfinished.Span> unfinished, List<LostCorrection> lost) {
    /** One tenant's rows of those windows. */
    public record Query(String tenant, List<WindowRun> runs) {
        public InvoiceStanding answer(long position, boolean sealed, Unfinished corrections) {
            return new InvoiceStanding(
                    position,
                    sealed,
                    corrections.stale().stream().map(LostCorrection::of).anyMatch(this::meets),
                    corrections.spans(),
                    corrections.lost().stream().filter(this::meets).toList());
        }

        private boolean meets(LostCorrection correction) {
            return correction.mayConcern(tenant) && runs.stream().anyMatch(correction::overlaps);
        }
    }
}
