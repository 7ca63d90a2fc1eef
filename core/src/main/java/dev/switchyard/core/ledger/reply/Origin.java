package dev.switchyard.core.ledger.reply;

/** Where a window's numbers come from. */
public enum Origin {
    OWN,
    /** Sealed by an earlier cluster, whose events are not here. */
    RESTORED,
    /** Not sealed in the backup, and old enough for an earlier cluster to have accepted events that are lost. */
    INCOMPLETE
}
