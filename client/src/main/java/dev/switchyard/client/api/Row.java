package dev.switchyard.client.api;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's total for one meter and dimensions in one window.
 *
 * @param sum zero unless the aggregate is {@code sum}
 * @param withoutValue how many of the {@code count} had no amount
 * @param aggregate {@code sum}, {@code max}, {@code min}, {@code latest}, {@code distinct} or {@code level}
 * @param value the aggregate's result; null for the largest, smallest or latest amount of none
 * @param dimensions in order of their names
 */
public record Row(
        String tenant,
        String meter,
        int bucket,
        String owner,
        long count,
        BigDecimal sum,
        long withoutValue,
        String aggregate,
        @Nullable BigDecimal value,
        Map<String, String> dimensions) {
    public Row {
        aggregate = PlainSums.aggregate(aggregate);
        value = PlainSums.value(aggregate, sum, value);
        dimensions = PlainSums.dimensions(dimensions);
    }

    /** A plain sum, all of whose events had an amount. */
    public Row(String tenant, String meter, int bucket, String owner, long count, BigDecimal sum) {
        this(tenant, meter, bucket, owner, count, sum, 0, PlainSums.SUM, sum, Map.of());
    }
}
