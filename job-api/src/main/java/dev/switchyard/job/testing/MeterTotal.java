package dev.switchyard.job.testing;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's row after some events. Values that differ only in trailing zeros are equal.
 *
 * @param withoutValue how many of the {@code count} had no amount
 * @param value the aggregate's result; null for the largest, smallest or latest amount of none
 */
public record MeterTotal(
        String tenant,
        String meter,
        Aggregate aggregate,
        Map<String, String> dimensions,
        long count,
        long withoutValue,
        @Nullable BigDecimal value) {
    public MeterTotal {
        value = value == null ? null : new BigDecimal(value.stripTrailingZeros().toPlainString());
    }

    public MeterTotal(String tenant, String meter, long count, BigDecimal sum) {
        this(tenant, meter, Aggregate.SUM, Map.of(), count, 0, sum);
    }

    public static MeterTotal of(String tenant, String meter, long count, String sum) {
        return new MeterTotal(tenant, meter, count, new BigDecimal(sum));
    }

    public static MeterTotal of(String tenant, Meter meter, long count, @Nullable String value) {
        BigDecimal result = value == null ? null : new BigDecimal(value);
        return new MeterTotal(tenant, meter.name(), meter.aggregate(), meter.dimensions(), count, 0, result);
    }

    /** A copy in which so many of the additions had no amount. */
    public MeterTotal withoutValue(long additions) {
        return new MeterTotal(tenant, meter, aggregate, dimensions, count, additions, value);
    }

    /** Zero for other aggregates, as on a cluster. */
    public BigDecimal sum() {
        return aggregate == Aggregate.SUM && value != null ? value : BigDecimal.ZERO;
    }
}
