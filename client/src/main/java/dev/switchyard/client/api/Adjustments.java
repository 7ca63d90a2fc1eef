package dev.switchyard.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of adjustments, in order of position.
 *
 * @param next the last position that it covers
 * @param cursor as in {@link Changes}
 */
public record Adjustments(List<Adjustment> adjustments, long next, String cursor) {
    public Adjustments {
        cursor = Changes.cursorOr(cursor, next);
    }

    public Adjustments(List<Adjustment> adjustments, long next) {
        this(adjustments, next, String.valueOf(next));
    }

    /**
     * A difference to one window's row. It never changes, and a restored cluster has it at the same position.
     *
     * @param window the size, such as {@code 1h}
     * @param count to be added to the row's, as are {@code sum} and {@code withoutValue}; each may be negative
     * @param reason {@code backfill} or {@code restated}
     * @param version the job version that computed it
     * @param at the log time at which it was recorded
     * @param aggregate null for a sum
     * @param value for other aggregates, the result of the backfilled events alone, or of the whole restated row
     * @param state what merging needs beside the value: the {@code time} of a latest amount, or a distinct meter's
     *     {@code members} unless they are too many. A backfill's value and state are merged into the row's, and restated ones replace them.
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
            @Nullable JsonNode state) {}
}
