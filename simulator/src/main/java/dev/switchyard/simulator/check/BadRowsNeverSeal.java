package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** In a guarded ramp, no window seals with a candidate's row that differs from the base's by more than is {@link Allowed}. */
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
        if (!header.sealed() || guard == null || base == null) {
            return;
        }
        Map<Expected.Series, Expected.Sum> right = Expected.shown(expected.rows(
                header.window(), header.asOfS(), Map.of(guard.base(), epoch.guardedBuckets()), any -> base));
        Map<Expected.Series, Expected.Sum> sealed = totals.stream()
                .filter(total -> total.owner().equals(guard.candidate()))
                .collect(Collectors.toMap(
                        total -> Expected.Series.of(total.row()), total -> Expected.Sum.of(total.row())));
        Violation.unless(
                Stream.concat(right.keySet().stream(), sealed.keySet().stream())
                        .allMatch(row -> new Allowed(guard).test(row, right.get(row), sealed.get(row))),
                "a guarded window sealed with %s, not the base's %s: %s",
                sealed,
                right,
                header);
    }

    /** A period unites its windows' members, so under a tolerance it matters which they are, and not just how many. */
    void sealed(Window window, Map<Expected.Series, Expected.Sum> rows) {
        Epoch epoch = decisions.epochOf(window);
        GuardTerms guard = decisions.builds.guardOf(epoch);
        Map<String, String> base = guard == null ? null : decisions.builds.lifelong(guard.base());
        if (guard == null || base == null) {
            return;
        }
        Map<Expected.Series, Expected.Sum> right =
                expected.rows(window, Long.MAX_VALUE, Map.of(guard.base(), epoch.guardedBuckets()), any -> base);
        rows.keySet().stream()
                .filter(series -> series.aggregate() == Aggregate.DISTINCT
                        && epoch.guardedBuckets().contains(Partitioner.bucket(series.tenant())))
                .map(Allowed::rowOf)
                .distinct()
                .forEach(row -> Violation.unless(
                        new Allowed(guard).test(row, right, rows),
                        "%s sealed with other members of %s than the base's",
                        window,
                        row));
    }
}
