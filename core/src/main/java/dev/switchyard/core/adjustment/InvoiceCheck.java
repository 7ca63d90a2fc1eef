package dev.switchyard.core.adjustment;

import org.jspecify.annotations.Nullable;

/** Decides whether one tenant's adjusted totals of some sealed windows are fit for an invoice. It must see each of their adjustments. */
public final class InvoiceCheck {
    private final InvoiceStanding standing;
    private Unfinished.@Nullable Span restatedInPart;
    private @Nullable LostCorrection lost;

    public InvoiceCheck(InvoiceStanding standing) {
        this.standing = standing;
        lost = standing.lost().stream()
                .filter(each -> each.cause() != LostCorrection.Cause.RESTATEMENT)
                .findFirst()
                .orElse(null);
    }

    /** A restatement spoils the invoices of only those tenants that it has changed. */
    public void note(AdjustmentBlock block) {
        standing.unfinished().stream()
                .filter(span -> span.holds(block))
                .findAny()
                .ifPresent(span -> restatedInPart = span);
        standing.lost().stream()
                .filter(each -> each.isPartOfRestatement(block))
                .findAny()
                .ifPresent(each -> lost = each);
    }

    /** If so, nothing else here holds for the sealed windows, and the adjustments must be read again. */
    public boolean predatesSealing() {
        return !standing.sealed();
    }

    /** What an invoice must wait for; null if nothing. */
    public @Nullable String awaited() {
        if (standing.stale()) {
            return "the backfills of a recomputed window are being restated; ask again, and if this lasts, export names"
                    + " the span to restate";
        }
        return restatedInPart == null ? null : RestatedSpan.unfinished(restatedInPart.fromS(), restatedInPart.untilS());
    }

    /** Null unless the totals are incomplete, however long one waits. */
    public @Nullable LostCorrection lost() {
        return lost;
    }
}
