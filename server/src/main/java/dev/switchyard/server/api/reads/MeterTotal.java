package dev.switchyard.server.api.reads;

import dev.switchyard.core.rows.Row;
import dev.switchyard.job.Aggregate;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One of a tenant's rows over a span of windows, as a reply spells it. A plain sum lacks the last three. */
record MeterTotal(
        String meter,
        long count,
        BigDecimal sum,
        long withoutValue,
        @Nullable String aggregate,
        @Nullable BigDecimal value,
        @Nullable Map<String, String> dimensions) {
    static MeterTotal of(Row row) {
        Aggregate aggregate = row.aggregate();
        return new MeterTotal(
                row.meter(),
                row.count(),
                row.sum(),
                row.withoutValue(),
                aggregate == null ? null : aggregate.toString(),
                aggregate == null ? null : row.value(),
                aggregate == null ? null : row.dimensions());
    }
}
