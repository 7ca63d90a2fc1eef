package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.core.impact.Impact;
import dev.switchyard.job.Aggregate;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What restating recorded or, in a dry run, would record.
 *
 * @param windows by size, how many were computed again
 * @param leftOut the windows that lie only partly in the span, and whose invoices do not need the correction
 * @param differences the first few
 * @param summary of a dry run, over the largest windows that fit the span; see {@link Impact}
 * @param movers likewise
 */
public record RestateReport(
        String version,
        String build,
        boolean dryRun,
        Map<String, Long> windows,
        List<String> leftOut,
        long adjustments,
        List<Difference> differences,
        @Nullable List<Impact.Meter> summary,
        @Nullable List<Impact.Mover> movers) {
    /** @param value for an aggregate other than a sum, the row's new result */
    public record Difference(
            String window,
            Instant start,
            String tenant,
            String meter,
            long count,
            BigDecimal sum,
            @Nullable Map<String, String> dimensions,
            @Nullable BigDecimal value) {
        static Difference of(Adjustment each) {
            return new Difference(
                    each.window(),
                    each.start(),
                    each.tenant(),
                    each.meter(),
                    each.count(),
                    each.sum(),
                    each.dimensions(),
                    // A defined sum's value is its difference once more.
                    Aggregate.SUM.toString().equals(each.aggregate()) ? null : each.value());
        }
    }
}
