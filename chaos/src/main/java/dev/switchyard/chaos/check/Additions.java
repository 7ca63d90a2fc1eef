package dev.switchyard.chaos.check;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the events add to one row of a defined meter, and whether a reply can have come from that. */
final class Additions {
    /** With more events in doubt, the value is checked only against what they could make of it. */
    private static final int MAX_SEARCHED = 12;

    /** @param operand an amount or a distinct member; null if the event has none */
    record Addition(Instant time, @Nullable Object operand) {
        BigDecimal amount() {
            return (BigDecimal) Objects.requireNonNull(operand);
        }
    }

    record Result(long count, long withoutValue, @Nullable BigDecimal value) {}

    private final String aggregate;
    private final List<Addition> certain = new ArrayList<>();
    private final List<Addition> doubtful = new ArrayList<>();

    Additions(String aggregate) {
        this.aggregate = aggregate;
    }

    void add(Addition addition, boolean isCertain) {
        (isCertain ? certain : doubtful).add(addition);
    }

    boolean allowCount(long count) {
        return count >= certain.size() && count <= certain.size() + doubtful.size();
    }

    boolean allow(Result reply) {
        if (!allowCount(reply.count)) {
            return false;
        }
        boolean allOrNone = reply.count == certain.size() || reply.count == certain.size() + doubtful.size();
        return (allOrNone || doubtful.size() <= MAX_SEARCHED) ? search(certain, doubtful, reply) : inReach(reply.value);
    }

    private boolean search(List<Addition> chosen, List<Addition> rest, Result reply) {
        if (chosen.size() == reply.count) {
            Result result = result(chosen);
            return result.withoutValue == reply.withoutValue && same(result.value, reply.value);
        }
        if (chosen.size() + rest.size() == reply.count) {
            return search(join(chosen, rest), List.of(), reply);
        }
        List<Addition> others = rest.subList(1, rest.size());
        return search(join(chosen, rest.subList(0, 1)), others, reply) || search(chosen, others, reply);
    }

    private boolean inReach(@Nullable BigDecimal value) {
        return switch (aggregate) {
            case "distinct" -> between(value, certain, join(certain, doubtful));
            case "sum" -> between(value, join(certain, withSign(-1)), join(certain, withSign(1)));
            default ->
                same(result(certain).value, value)
                        || doubtful.stream().anyMatch(one -> same(result(join(certain, List.of(one))).value, value));
        };
    }

    private List<Addition> withSign(int sign) {
        return doubtful.stream()
                .filter(each -> each.operand != null && each.amount().signum() == sign)
                .toList();
    }

    private boolean between(@Nullable BigDecimal value, List<Addition> least, List<Addition> most) {
        return value != null && value.compareTo(result(least).value) >= 0 && value.compareTo(result(most).value) <= 0;
    }

    private Result result(List<Addition> all) {
        List<Addition> valued =
                all.stream().filter(each -> each.operand != null).toList();
        Comparator<Addition> byAmount = Comparator.comparing(Addition::amount);
        BigDecimal value = switch (aggregate) {
            case "sum" -> valued.stream().map(Addition::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
            case "distinct" ->
                BigDecimal.valueOf(
                        valued.stream().map(Addition::operand).distinct().count());
            case "max" -> last(valued, byAmount);
            case "min" -> last(valued, byAmount.reversed());
            default -> last(valued, Comparator.comparing(Addition::time).thenComparing(byAmount));
        };
        return new Result(all.size(), all.size() - valued.size(), value);
    }

    private static @Nullable BigDecimal last(List<Addition> additions, Comparator<Addition> order) {
        return additions.stream().max(order).map(Addition::amount).orElse(null);
    }

    private static boolean same(@Nullable BigDecimal one, @Nullable BigDecimal other) {
        return Comparator.nullsFirst(BigDecimal::compareTo).compare(one, other) == 0;
    }

    private static List<Addition> join(List<Addition> first, List<Addition> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    @Override
    public String toString() {
        return result(certain) + ", with " + doubtful.size() + " more in doubt";
    }
}
