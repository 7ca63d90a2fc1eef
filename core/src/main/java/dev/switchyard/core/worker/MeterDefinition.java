package dev.switchyard.core.worker;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Amount;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How the stock job meters events of one type. No {@code data} can make it throw.
 *
 * @param value the field of {@code data} that holds the amount or member
 * @param by the fields that are its dimensions
 */
record MeterDefinition(Meter meter, String type, String value, List<String> by) {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?\\d{1,100}(\\.\\d{1,100})?([eE][+-]?\\d{1,3})?");
    /** Stripping the zeros of a longer number would take too long. */
    private static final int MAX_PRECISION = 200;

    void addTo(Meters meters, Map<String, ?> data, @Nullable BigDecimal scale) {
        Meter row = meter;
        for (String dimension : by) {
            row = row.by(dimension, field(data, dimension));
        }
        Object found = field(data, value);
        if (meter.aggregate() == Aggregate.DISTINCT) {
            meters.addDistinct(row, found);
        } else {
            BigDecimal amount = amountOf(found);
            meters.add(row, amount == null || scale == null ? amount : amount.multiply(scale));
        }
    }

    /** A member whose own name holds the dots comes before a nested one. */
    private static @Nullable Object field(Map<?, ?> members, String path) {
        Object found = members.get(path);
        for (int dot = path.indexOf('.'); found == null && dot >= 0; dot = path.indexOf('.', dot + 1)) {
            if (members.get(path.substring(0, dot)) instanceof Map<?, ?> inner) {
                found = field(inner, path.substring(dot + 1));
            }
        }
        return found;
    }

    /** Null for what could not be an event's own value either. */
    private static @Nullable BigDecimal amountOf(@Nullable Object found) {
        Object read = found instanceof String text && DECIMAL.matcher(text).matches() ? new BigDecimal(text) : found;
        if (!(read instanceof BigDecimal number)) {
            return null;
        }
        if (fits(number)) {
            return number.signum() == 0 ? BigDecimal.ZERO : number;
        }
        boolean padded = number.scale() > 0 && number.precision() <= MAX_PRECISION;
        return padded && fits(number.stripTrailingZeros()) ? number.stripTrailingZeros() : null;
    }

    private static boolean fits(BigDecimal number) {
        return new Amount().set(number).fits(Amount.MAX_DIGITS);
    }
}
