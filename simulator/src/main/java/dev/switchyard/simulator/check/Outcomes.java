package dev.switchyard.simulator.check;

import dev.switchyard.job.Aggregate;
import dev.switchyard.simulator.check.Expected.Series;
import dev.switchyard.simulator.check.Expected.Sum;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The values that each row of a total may have. Mostly that is one. There are more where the rules leave a choice: a backfill
 * that was still on its way, or that either of two builds may have computed.
 */
record Outcomes(Map<Series, Set<Sum>> rows) {
    static final Outcomes EMPTY = new Outcomes(Map.of());

    private static final Sum ABSENT = new Sum(0, 0, null, 0);

    /** A row with more choices than this goes unchecked, and has an empty set. */
    private static final int MOST_CHOICES = 512;

    static Outcomes exactly(Map<Series, Sum> rows) {
        return new Outcomes(
                rows.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, row -> Set.of(row.getValue()))));
    }

    /** Both count. */
    Outcomes plus(Outcomes other) {
        return rows.isEmpty()
                ? other
                : other.rows.isEmpty()
                        ? this
                        : combine(other, (series, ours) -> added(ours, other.of(series), series.aggregate()));
    }

    /** Each row may be from either. */
    Outcomes or(Outcomes other) {
        return combine(
                other,
                (series, ours) -> ours.isEmpty() || other.of(series).isEmpty()
                        ? Set.of()
                        : Stream.concat(ours.stream(), other.of(series).stream())
                                .collect(Collectors.toSet()));
    }

    Outcomes where(Predicate<Series> wanted) {
        Map<Series, Set<Sum>> kept = new HashMap<>(rows);
        kept.keySet().removeIf(wanted.negate());
        return new Outcomes(kept);
    }

    private Outcomes combine(Outcomes other, BiFunction<Series, Set<Sum>, Set<Sum>> joined) {
        Map<Series, Set<Sum>> all = new HashMap<>();
        Stream.concat(rows.keySet().stream(), other.rows.keySet().stream())
                .forEach(series -> all.computeIfAbsent(series, first -> joined.apply(series, of(series))));
        return new Outcomes(all);
    }

    private Set<Sum> of(Series series) {
        return rows.getOrDefault(series, Set.of(ABSENT));
    }

    private static Set<Sum> added(Set<Sum> some, Set<Sum> others, Aggregate aggregate) {
        Set<Sum> sums = new HashSet<>();
        some.forEach(one -> others.forEach(other -> sums.add(one.plus(other, aggregate))));
        return sums.size() > MOST_CHOICES ? Set.of() : sums;
    }

    /** Describes a row of the invoice, or one that it lacks, which is none of its choices. */
    Optional<String> objection(Map<Series, Sum> invoice) {
        Outcomes shown = shown();
        return Stream.concat(invoice.keySet().stream(), shown.rows.keySet().stream())
                .filter(series -> !shown.of(series).isEmpty())
                .filter(series -> shown.of(series).stream()
                        .map(Outcomes::normal)
                        .noneMatch(normal(invoice.getOrDefault(series, ABSENT).shownAs(series.aggregate()))::equals))
                .map(series -> series + " is " + invoice.get(series) + ", not "
                        + shown.of(series).stream()
                                .map(Sum::toString)
                                .sorted()
                                .limit(4)
                                .toList())
                .min(String::compareTo);
    }

    /** As readers see them: without times, and with a distinct meter's members added up. */
    private Outcomes shown() {
        Map<Series, Set<Sum>> shown = new HashMap<>();
        rows.forEach((series, sums) -> shown.merge(
                new Series(series.tenant(), series.meter(), series.aggregate(), series.dimensions(), null),
                sums.stream().map(sum -> sum.shownAs(series.aggregate())).collect(Collectors.toSet()),
                (some, others) -> added(some, others, Aggregate.SUM)));
        return new Outcomes(shown);
    }

    /** A row that has been restated away may still be listed. */
    private static Sum normal(Sum sum) {
        return sum.count() == 0
                        && sum.withoutValue() == 0
                        && (sum.value() == null || sum.value().signum() == 0)
                ? ABSENT
                : sum;
    }
}
