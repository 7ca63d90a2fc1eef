package dev.switchyard.job.testing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.job.Meter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call that a job made. It has an amount, a member or neither. */
record Addition(
        String tenant,
        Meter meter,
        Instant time,
        @Nullable BigDecimal amount,
        @Nullable String member) {
    /** One total for each tenant and meter, sorted by them. */
    static List<MeterTotal> totals(List<Addition> additions) {
        return additions.stream().collect(groupingBy(each -> List.of(each.tenant, each.meter))).values().stream()
                .map(Addition::total)
                .sorted(comparing(MeterTotal::tenant)
                        .thenComparing(MeterTotal::meter)
                        .thenComparing(MeterTotal::aggregate)
                        .thenComparing(total -> total.dimensions().toString()))
                .toList();
    }

    private static MeterTotal total(List<Addition> ofOneRow) {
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
                result(meter, valued));
    }

    private static @Nullable BigDecimal result(Meter meter, List<Addition> valued) {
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
        };
    }

    private BigDecimal givenAmount() {
        return Objects.requireNonNull(amount);
    }
}
