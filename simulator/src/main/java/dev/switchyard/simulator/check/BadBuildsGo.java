package dev.switchyard.simulator.check;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import java.util.List;
import java.util.Objects;

/** A guard that finds a difference leaves its candidate that build only if the candidate has since got another, or another ramp. */
record BadBuildsGo(Decisions decisions) {
    void ordered(LedgerOrder order) {
        if (order.kind() != LedgerOrder.Kind.HOLD || !order.repairsOnly()) {
            return;
        }
        long guard = Objects.requireNonNull(order.reach()).onlyGuard();
        List<Epoch> epochs = decisions.state().timeline().routing().epochs().stream()
                .filter(epoch -> epoch.number() >= guard)
                .toList();
        boolean rebuilt = decisions.builds.newestSince(order.version()) >= guard;
        boolean rampedAgain = epochs.stream()
                .dropWhile(epoch -> epoch.guard() != null && epoch.guard().number() == guard)
                .anyMatch(epoch -> epoch.owners().containsKey(order.version())
                        || epoch.shadows().containsKey(order.version()));
        Violation.unless(
                rebuilt || rampedAgain,
                "a guard has left %s the build that it found wrong: %s",
                order.version(),
                order);
    }
}
