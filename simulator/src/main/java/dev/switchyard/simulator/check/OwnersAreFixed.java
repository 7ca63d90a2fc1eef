package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Optional;

/** Promise 4: a window belongs to the last epoch committed before it opened, in every answer. */
final class OwnersAreFixed {
    private final Decisions decisions;

    OwnersAreFixed(Decisions decisions) {
        this.decisions = decisions;
    }

    void readOwners(Window window, boolean wasFixed, Optional<Epoch> answer) {
        Violation.unless(answer.isPresent() || !wasFixed, "%s is unopened after its owners were fixed", window);
        answer.ifPresent(epoch -> {
            Violation.unless(window.startS() <= decisions.timeS(), "%s has owners before it opens", window);
            Epoch right = decisions.epochOf(window);
            Violation.unless(epoch.equals(right), "%s belongs to %s, not %s", window, right, epoch);
        });
    }

    void readTotals(WindowHeader header, List<Total> totals) {
        Epoch right = decisions.epochOf(header.window());
        Violation.unless(header.epoch() == right.number(), "the epoch should be %d: %s", right.number(), header);
        for (Total total : totals) {
            BucketSet owned = right.owners().getOrDefault(total.owner(), BucketSet.NONE);
            Violation.unless(owned.contains(total.bucket()), "%s has the wrong owner in %s", total, header);
        }
    }
}
