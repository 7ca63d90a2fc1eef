package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Partitioner;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A complete comparison finds exactly the rows that the two versions compute differently. */
final class ShadowsAreFair {
    private final Decisions decisions;
    private final Expected expected;

    ShadowsAreFair(Decisions decisions, Expected expected) {
        this.decisions = decisions;
        this.expected = expected;
    }

    void compared(Comparison comparison) {
        Epoch epoch = decisions.epochOf(comparison.window());
        if (!comparison.complete()
                || !decisions.billAsEver(epoch.owners().keySet())
                || !decisions.billAsEver(Set.of(comparison.version()))) {
            return;
        }
        BucketSet buckets = epoch.shadows().getOrDefault(comparison.version(), BucketSet.NONE);
        var shadow = expected.rows(comparison.window(), comparison.asOfS(), Map.of(comparison.version(), buckets));
        var owners = expected.rows(comparison.window(), comparison.asOfS(), epoch.owners());
        owners.keySet().removeIf(series -> !buckets.contains(Partitioner.bucket(series.tenant())));
        Set<Expected.Series> rows = new HashSet<>(owners.keySet());
        rows.addAll(shadow.keySet());
        long differing = rows.stream()
                .filter(row -> !Objects.equals(owners.get(row), shadow.get(row)))
                .count();
        Violation.unless(
                comparison.rows() == rows.size() && comparison.differing() == differing,
                "%d of %d rows differ, not as in %s",
                differing,
                rows.size(),
                comparison);
    }
}
