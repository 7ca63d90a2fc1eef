package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.Bounds;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** In a guarded ramp, no window seals with a candidate's row that differs from the base's, but for the meters that may. */
final class BadRowsNeverSeal {
    private final Decisions decisions;
    private final Expected expected;

    BadRowsNeverSeal(Decisions decisions, Expected expected) {
        this.decisions = decisions;
        this.expected = expected;
    }

    void read(WindowHeader header, List<Total> totals) {
        Epoch epoch = decisions.epochOf(header.window());
        GuardTerms guard = decisions.builds.guardOf(epoch);
        Map<String, String> base = guard == null ? null : decisions.builds.lifelong(guard.base());
        if (!header.sealed() || guard == null || base == null || guard.tolerancePercent() > 0) {
            return;
        }
        Map<Expected.Series, Expected.Sum> right = Expected.shown(expected.rows(
                header.window(), header.asOfS(), Map.of(guard.base(), epoch.guardedBuckets()), any -> base));
        Map<Expected.Series, Expected.Sum> sealed = totals.stream()
                .filter(total -> total.owner().equals(guard.candidate()))
                .collect(Collectors.toMap(
                        total -> Expected.Series.of(total.row()), total -> Expected.Sum.of(total.row())));
        right.keySet().removeIf(series -> guard.expectDiff().contains(series.meter()));
        sealed.keySet().removeIf(series -> guard.expectDiff().contains(series.meter()));
        right.replaceAll((series, ofBase) -> {
            Bounds bounds = guard.bounds().get(series.meter());
            Expected.Sum own = sealed.get(series);
            return bounds != null && own != null && isWithin(bounds, ofBase, own) ? own : ofBase;
        });
        Violation.unless(
                sealed.equals(right), "a guarded window sealed with %s, not the base's %s: %s", sealed, right, header);
    }

    private static boolean isWithin(Bounds bounds, Expected.Sum base, Expected.Sum own) {
        return isWithin(bounds, BigDecimal.valueOf(base.count()), BigDecimal.valueOf(own.count()))
                && isWithin(bounds, Objects.requireNonNull(base.value()), Objects.requireNonNull(own.value()));
    }

    /** Not {@link Bounds#allow}, which is what this checks. */
    private static boolean isWithin(Bounds bounds, BigDecimal base, BigDecimal own) {
        int toOneEnd = own.compareTo(base.add(base.multiply(bounds.least()).movePointLeft(2)));
        int toOtherEnd = own.compareTo(base.add(base.multiply(bounds.most()).movePointLeft(2)));
        return own.compareTo(base) == 0 || toOneEnd * toOtherEnd <= 0;
    }

    /** A period unites its windows' members, so under a tolerance it matters which they are, and not just how many. */
    void sealed(Window window, Map<Expected.Series, Expected.Sum> rows) {
        Epoch epoch = decisions.epochOf(window);
        GuardTerms guard = decisions.builds.guardOf(epoch);
        Map<String, String> base = guard == null ? null : decisions.builds.lifelong(guard.base());
        if (guard == null || base == null) {
            return;
        }
        Set<Expected.Series> right = expected.rows(
                        window, Long.MAX_VALUE, Map.of(guard.base(), epoch.guardedBuckets()), any -> base)
                .keySet();
        long strangers = rows.keySet().stream()
                .filter(series -> series.member() != null && !guard.expectDiff().contains(series.meter()))
                .filter(series ->
                        epoch.guardedBuckets().contains(Partitioner.bucket(series.tenant())) && !right.contains(series))
                .count();
        Violation.unless(
                strangers <= right.size() * guard.tolerancePercent() / 100,
                "%s sealed with %d members that the base lacks",
                window,
                strangers);
    }
}
