package dev.switchyard.job.testing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call that a job made. It has an amount, a member or neither. A level's has both, and its member is its key.
 *
 * @param expiresS 0 but for a level that expires
 */
record Addition(
        String tenant,
        Meter meter,
        Instant time,
        @Nullable BigDecimal amount,
        @Nullable String member,
        long expiresS) {
    /** One total for each tenant and meter, sorted by them. Levels have a value only if there is a time to bill them until. */
    static List<MeterTotal> totals(List<Addition> additions, @Nullable Instant until) {
        return additions.stream().collect(groupingBy(each -> List.of(each.tenant, each.meter))).values().stream()
                .map(ofOneRow -> total(ofOneRow, additions, until))
                .sorted(comparing(MeterTotal::tenant)
                        .thenComparing(MeterTotal::meter)
                        .thenComparing(MeterTotal::aggregate)
                        .thenComparing(total -> total.dimensions().toString()))
                .toList();
    }

    private static MeterTotal total(List<Addition> ofOneRow, List<Addition> all, @Nullable Instant until) {
        Meter meter = ofOneRow.get(0).meter;
        List<Addition> valued = ofOneRow.stream()
                .filter(each -> each.amount != null || each.member != null)
                .toList();
        return new MeterTotal(
                ofOneRow.get(0).tenant,
                meter.name(),
                meter.aggregate(),
                meter.dimensions(),
                ofOneRow.size(),
                ofOneRow.size() - valued.size(),
                result(meter, valued, all, until));
    }

    private static @Nullable BigDecimal result(
            Meter meter, List<Addition> valued, List<Addition> all, @Nullable Instant until) {
        Stream<BigDecimal> amounts = valued.stream().map(Addition::givenAmount);
        return switch (meter.aggregate()) {
            case SUM -> amounts.reduce(BigDecimal.ZERO, BigDecimal::add);
            case MAX -> amounts.max(naturalOrder()).orElse(null);
            case MIN -> amounts.min(naturalOrder()).orElse(null);
            case LATEST ->
                valued.stream()
                        .max(comparing(Addition::time).thenComparing(Addition::givenAmount))
                        .map(Addition::givenAmount)
                        .orElse(null);
            case DISTINCT ->
                BigDecimal.valueOf(
                        valued.stream().map(Addition::member).distinct().count());
            case LEVEL ->
                until == null
                        ? null
                        : valued.stream()
                                .map(each -> each.levelSeconds(all, until))
                                .reduce(BigDecimal.ZERO, BigDecimal::add);
        };
    }

    @SuppressWarnings("ReferenceEquality") // Of equal calls at one time, only one holds.
    private BigDecimal levelSeconds(List<Addition> all, Instant until) {
        List<Addition> fromNow = all.stream()
                .filter(other -> other.meter.aggregate() == Aggregate.LEVEL
                        && other.meter.name().equals(meter.name())
                        && other.tenant.equals(tenant)
                        && Objects.equals(other.member, member)
                        && !other.time.isBefore(time))
                .sorted(comparing(Addition::time)
                        .thenComparing(Addition::givenAmount)
                        .thenComparing(Addition::expiry)
                        .thenComparing(other -> other.meter.toString()))
                .toList();
        Instant end = Stream.concat(
                        Stream.of(until, expiry()),
                        fromNow.stream().map(Addition::time).filter(time::isBefore))
                .min(naturalOrder())
                .orElseThrow();
        return fromNow.get(0) != this || end.isBefore(time)
                ? BigDecimal.ZERO
                : givenAmount()
                        .multiply(BigDecimal.valueOf(Duration.between(time, end).toNanos(), 9));
    }

    private Instant expiry() {
        return expiresS == 0 ? Instant.MAX : time.plusSeconds(expiresS);
    }

    private BigDecimal givenAmount() {
        return Objects.requireNonNull(amount);
    }
}
