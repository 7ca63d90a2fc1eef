package dev.switchyard.core.control;

import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;

/** What operators have done with a candidate since its guard's ramp ended. That guard must not undo it. */
public final class LaterChanges {
    private final ControlState state;
    private final GuardTerms terms;
    private final Recomputes known;

    public LaterChanges(ControlState state, GuardTerms terms) {
        this.state = state;
        this.terms = terms;
        known = new Recomputes(state.timeline, state.settings);
    }

    /** Whether the candidate has been given other code or another ramp. */
    public boolean hasMovedOn() {
        // Every build that takes over is fenced, and no other is.
        boolean rebuilt = state.unfenced().contains(terms.candidate())
                || !known.ordersAfter(known.lastEpochOf(terms), LedgerOrder.Kind.FENCE, terms.candidate())
                        .isEmpty();
        // The upgrade from release 0.3 fences old patches too, so for its guards a fence alone proves nothing.
        rebuilt = rebuilt && (terms.ofBase() || trailHasPatch());
        Build own = state.config.builds().get(terms.candidate());
        Build base = state.config.builds().get(terms.base());
        if (own == null || (base != null && VersionRules.sameCode(base, own))) {
            return false;
        }
        boolean adopted = known.ordersAfter(terms.number(), LedgerOrder.Kind.HOLD, terms.candidate()).stream()
                .anyMatch(hold ->
                        terms.base().equals(hold.like()) && hold.build().equals(own.id()) && !hold.repairsOnly());
        return (rebuilt && !adopted) || known.isRampedAgain(terms);
    }

    private boolean trailHasPatch() {
        long ended = known.lastEpochOf(terms);
        return state.trail(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .dropWhile(entry -> entry.epoch() == null || entry.epoch() <= ended)
                .anyMatch(entry ->
                        entry.action().equals("patch") && entry.detail().startsWith(terms.candidate() + " "));
    }
}
