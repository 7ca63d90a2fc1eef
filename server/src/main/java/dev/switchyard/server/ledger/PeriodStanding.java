package dev.switchyard.server.ledger;

import dev.switchyard.core.revision.InvoiceStanding;

/**
 * What a confirmed leader of the ledger says of a tenant's period.
 *
 * @param fixedThroughS each of its windows that is due by this tick has sealed and has not expired, so any copy of its rows is current
 * @param historyMark copies from before it changed are void, since {@code declare-current} may have taken sealed windows back
 */
public record PeriodStanding(InvoiceStanding standing, long fixedThroughS, long historyMark) {
    /** No window is due so early. */
    public static final long NONE_FIXED = Long.MIN_VALUE;

    public PeriodStanding awaitingNothing() {
        return new PeriodStanding(standing.awaiting(null), fixedThroughS, historyMark);
    }
}
