package dev.switchyard.client.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of adjustments, in order of position.
 *
 * @param next the position to ask after for the next page
 */
public record Adjustments(List<Adjustment> adjustments, long next) {
    /**
     * A difference to one window's row. It never changes, and a restored cluster has it at the same position.
     *
     * @param window the size, such as {@code 1h}
     * @param count to be added to the row's, as are {@code sum} and {@code withoutValue}; each may be negative
     * @param reason {@code backfill} or {@code restated}
     * @param version the job version that computed it
     * @param at the log time at which it was recorded
     * @param aggregate null for a sum
     * @param value for other aggregates, the result of {@code state} alone
     * @param state for other aggregates, in Base64: a backfill's is merged into the row's, and a restated one replaces it
     */
    public record Adjustment(
            long position,
            String window,
            Instant start,
            String tenant,
            String meter,
            long count,
            BigDecimal sum,
            long withoutValue,
            String reason,
            String version,
            Instant at,
            @Nullable Map<String, String> dimensions,
            @Nullable String aggregate,
            @Nullable BigDecimal value,
            @Nullable String state) {}
}
