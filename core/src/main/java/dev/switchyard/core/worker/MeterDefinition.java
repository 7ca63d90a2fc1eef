package dev.switchyard.core.worker;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Event;
import dev.switchyard.job.LevelSource;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the stock job meters events of one type. No {@code data} can make it throw.
 *
 * @param value the field of {@code data} that holds the amount or member
 * @param by the fields that are its dimensions
 * @param where by field, the texts of which an event must have one
 * @param key for a level, the field that says whose level it is
 * @param otherwise what it says of an event that {@code where} does not take
 */
record MeterDefinition(
        Meter meter,
        String type,
        String value,
        List<String> by,
        Map<String, Set<String>> where,
        @Nullable String key,
        @Nullable Duration expires,
        Otherwise otherwise) {
    private static final String AMOUNT = "value";

    enum Otherwise {
        /** It is passed over, and reported unless another definition takes it. */
        UNSAID,
        IGNORE,
        /** It ends its key's level. */
        END
    }

    /** How an event stands to {@code where}. */
    private enum Match {
        TAKEN,
        LACKS_A_FIELD,
        HAS_ANOTHER_VALUE
    }

    /** Returns whether it has added anything. */
    boolean addTo(Meters meters, Event event, Map<String, ?> data, @Nullable BigDecimal scale) {
        Match match = match(event, data);
        if (match != Match.TAKEN && !endsLevel(match, data)) {
            return false;
        }
        Meter row = meter;
        for (String dimension : by) {
            row = row.by(dimension, label(event, data, dimension));
        }
        if (meter.aggregate() == Aggregate.DISTINCT) {
            meters.addDistinct(row, label(event, data, value));
            return true;
        }
        BigDecimal sent = match == Match.TAKEN ? amountOf(field(data, value)) : BigDecimal.ZERO;
        BigDecimal amount = sent == null || scale == null ? sent : sent.multiply(scale);
        if (key == null) {
            meters.add(row, amount);
        } else {
            meters.setLevel(row, label(event, data, key), amount, expires);
        }
        return true;
    }

    /** What the event has in each field that {@code where} tests, as in {@code region is 'ap'}. */
    Stream<String> describeTested(Event event, Map<String, ?> data) {
        return where.keySet().stream().map(field -> {
            String found = Labels.value(label(event, data, field));
            return field + " is " + (found == null ? "absent" : "'" + found + "'");
        });
    }

    private boolean endsOthers() {
        return otherwise == Otherwise.END;
    }

    private Match match(Event event, Map<String, ?> data) {
        Match match = Match.TAKEN;
        for (Map.Entry<String, Set<String>> wanted : where.entrySet()) {
            String found = Labels.value(label(event, data, wanted.getKey()));
            if (found == null) {
                match = Match.LACKS_A_FIELD;
            } else if (!wanted.getValue().contains(found)) {
                return Match.HAS_ANOTHER_VALUE;
            }
        }
        return match;
    }

    /** For an event that is not taken. A stop often has no field but its key and its zero. */
    private boolean endsLevel(Match match, Map<String, ?> data) {
        if (key == null || match == Match.HAS_ANOTHER_VALUE) {
            return endsOthers();
        }
        BigDecimal sent = amountOf(field(data, value));
        return sent != null && (endsOthers() || sent.signum() == 0);
    }

    /** For a level: all that decides whether an event reaches a key. A {@code where} that ends the others hides no stop. */
    LevelSource source() {
        Map<String, Set<String>> hiding = new TreeMap<>();
        if (!endsOthers()) {
            where.forEach((field, texts) -> hiding.put(field, new TreeSet<>(texts)));
        }
        return new LevelSource(
                meter.name(), type, key + ", " + value + (hiding.isEmpty() ? "" : ", only where " + hiding));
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
