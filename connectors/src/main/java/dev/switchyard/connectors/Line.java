package dev.switchyard.connectors;

import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.Row;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a window's row and an adjustment share, with nothing left to a default.
 *
 * @param value the result of an aggregate other than a sum
 */
public record Line(
        String tenant,
        String meter,
        String aggregate,
        Map<String, String> dimensions,
        long count,
        BigDecimal sum,
        long withoutValue,
        @Nullable BigDecimal value) {
    public static final String SUM = "sum";

    public Line {
        value = aggregate.equals(SUM) ? null : value;
    }

    public static Line of(Row row) {
        return new Line(
                row.tenant(),
                row.meter(),
                row.aggregate(),
                row.dimensions(),
                row.count(),
                row.sum(),
                row.withoutValue(),
                row.value());
    }

    public static Line of(dev.switchyard.core.rows.Row row) {
        String aggregate = Objects.toString(row.aggregate(), SUM);
        return new Line(
                row.tenant(),
                row.meter(),
                aggregate,
                row.dimensions(),
                row.count(),
                row.sum(),
                row.withoutValue(),
                row.value());
    }

    public static Line of(Adjustment adjustment) {
        return new Line(
                adjustment.tenant(),
                adjustment.meter(),
                Objects.requireNonNullElse(adjustment.aggregate(), SUM),
                Objects.requireNonNullElse(adjustment.dimensions(), Map.of()),
                adjustment.count(),
                adjustment.sum(),
                adjustment.withoutValue(),
                adjustment.value());
    }

    /** Empty if there is none. */
    public String valueText() {
        return value == null ? "" : value.toPlainString();
    }
}
