package dev.switchyard.core.worker;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Event;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.Labels;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.cloudevents.Decimals;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the stock job meters events of one type. No {@code data} can make it throw.
 *
 * @param value the field of {@code data} that holds the amount or member
 * @param by the fields that are its dimensions
 * @param where by field, the texts of which an event must have one
 * @param key for a level, the field that says whose level it is
 */
record MeterDefinition(
        Meter meter,
        String type,
        String value,
        List<String> by,
        Map<String, Set<String>> where,
        @Nullable String key,
        @Nullable Duration expires) {
    private static final String AMOUNT = "value";

    void addTo(Meters meters, Event event, Map<String, ?> data, @Nullable BigDecimal scale) {
        for (Map.Entry<String, Set<String>> wanted : where.entrySet()) {
            String found = Labels.value(label(event, data, wanted.getKey()));
            if (found == null || !wanted.getValue().contains(found)) {
                return;
            }
        }
        Meter row = meter;
        for (String dimension : by) {
            row = row.by(dimension, label(event, data, dimension));
        }
        if (meter.aggregate() == Aggregate.DISTINCT) {
            meters.addDistinct(row, label(event, data, value));
            return;
        }
        BigDecimal sent = amountOf(field(data, value));
        BigDecimal amount = sent == null || scale == null ? sent : sent.multiply(scale);
        if (key == null) {
            meters.add(row, amount);
        } else {
            meters.setLevel(row, label(event, data, key), amount, expires);
        }
    }

    /** A job's {@code data} has the event's amount as a number, even if it was sent as a string. */
    private static @Nullable Object label(Event event, Map<String, ?> data, String path) {
        if (path.equals(AMOUNT) && event.attribute("data") instanceof Map<?, ?> sent) {
            for (Map.Entry<?, ?> member : sent.entrySet()) {
                if (member.getValue() instanceof String text && AMOUNT.equalsIgnoreCase((String) member.getKey())) {
                    return text;
                }
            }
        }
        return field(data, path);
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
        if (found instanceof BigDecimal number
                && number.signum() != 0
                && new Amount().set(number).fits(Amount.MAX_DIGITS)) {
            return number;
        }
        return found instanceof BigDecimal || found instanceof String ? Decimals.amountOf(found.toString()) : null;
    }
}
