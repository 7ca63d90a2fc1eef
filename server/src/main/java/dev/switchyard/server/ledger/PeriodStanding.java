package dev.switchyard.server.ledger;

import dev.switchyard.core.revision.InvoiceStanding;

/**
 * What a confirmed leader of the ledger says of a tenant's period.
 *
 * @param fixedThroughS each of its windows that is due by this tick has sealed and has not expired, so any copy of its rows is current
 */
public record PeriodStanding(InvoiceStanding standing, long fixedThroughS) {
    /** No window is due so early. */
    public static final long NONE_FIXED = Long.MIN_VALUE;
}
