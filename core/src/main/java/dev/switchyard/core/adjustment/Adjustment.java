package dev.switchyard.core.adjustment;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A difference to one window's row, as readers see it. A plain sum lacks the last four.
 *
 * @param version the job version that computed it
 * @param value the result of the backfilled events alone, or of the whole restated row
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
        @Nullable String aggregate,
        @Nullable Map<String, String> dimensions,
        @Nullable BigDecimal value,
        @Nullable State state) {
    /** What merging needs beside the value: when a latest amount happened, or a distinct meter's members. */
    public record State(@Nullable Instant time, @Nullable List<String> members) {}
}
