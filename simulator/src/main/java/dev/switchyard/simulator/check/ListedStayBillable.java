package dev.switchyard.simulator.check;

import dev.switchyard.protocol.Verdict;
import java.util.List;

/**
 * An event that the late list shows as never counted is billable exactly once, at any later time, unless a copy counts first.
 * The list never vouches for it past any copy. Once a copy with an earlier time is forgotten, a sender's own backfill is a resend
 * with a new time, and may count.
 */
public record ListedStayBillable(AcceptedEvents events) {
    private List<AcceptedEvents.Acceptance> copiesSince(Usage listed, long listedAtS) {
        return events.of(listed.identity()).stream()
                .filter(copy -> copy.loggedAtS() >= listedAtS && copy.event().timeNanos() >= listed.timeNanos())
                .toList();
    }

    /** Whether the list should no longer show it. */
    public boolean hasCounted(Usage listed, long listedAtS) {
        return !copiesSince(listed, listedAtS).isEmpty();
    }

    public void vouchedFor(Usage listed, long listedAtS, long clearBeforeS) {
        for (AcceptedEvents.Acceptance copy : events.of(listed.identity())) {
            Violation.unless(
                    copy.loggedAtS() < listedAtS || copy.loggedAtS() >= clearBeforeS,
                    "the late list says that %s had not counted before %d, but the log has %s",
                    listed,
                    clearBeforeS,
                    copy);
        }
    }

    /** @param mustBeSure whether the log has been kept for long enough to fill any gap between two sweeps */
    public void billed(Usage listed, long listedAtS, Verdict verdict, boolean mustBeSure) {
        List<AcceptedEvents.Acceptance> copies = copiesSince(listed, listedAtS);
        Violation.unless(
                verdict.isCounted()
                        || !mustBeSure
                        || !events.of(listed.identity()).isEmpty(),
                "%s was listed at %d and has never counted, but its backfill got %s",
                listed,
                listedAtS,
                verdict);
        Violation.unless(
                verdict != Verdict.ADJUSTED || copies.get(0).event().timeNanos() == listed.timeNanos(),
                "%s was listed at %d, and billed after a copy had counted: %s",
                listed,
                listedAtS,
                copies);
    }
}
