package dev.switchyard.core.inbox;

import java.util.BitSet;

/**
 * An inbox's answer to a run. It never refuses an event: the others go straight to their homes, for a verdict.
 *
 * @param inDoubt whether events that it does not list may be stored all the same
 * @param stored by their places in the run, the events whose identities will count by that log time
 */
public record Receipt(BitSet stored, long loggedByS, boolean inDoubt) {
    static Receipt doubt() {
        return new Receipt(new BitSet(), 0, true);
    }

    public static Receipt nothing() {
        return new Receipt(new BitSet(), 0, false);
    }
}
