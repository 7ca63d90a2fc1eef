package dev.switchyard.chaos.check;

/** What a record is checked against. */
public enum Promise {
    /** An identity is accepted at most once, and every other verdict is true of it. */
    VERDICTS,
    /** A final window counts exactly the accepted events logged before its {@code as_of}, as their owners compute them. */
    EXACTLY_ONCE,
    /** So does each row of a defined meter, whatever its aggregate and dimensions. Over a span, a distinct value counts once. */
    METERS,
    /** No window is final or sealed before its time, and a pending reply holds no numbers. */
    FINAL_IN_TIME,
    /** One window version always means the same numbers. */
    ONE_VERSION,
    /** No later read, through any node, gives a lower version, pending after final, or unsealed after sealed. */
    NO_BACKWARD_READ,
    /** A sealed reply never changes. */
    SEALED,
    /** A backfilled event has exactly one adjustment for each window size, which never changes. */
    ADJUSTMENTS,
    /** Once a span is restated, its sealed adjusted totals are what that version makes of its events and backfills. */
    RESTATED,
    /** The late list has each event that was too late, once. Neither list has one that was not refused so. */
    REFUSALS,
    /** No window seals with the wrong rows of a candidate in a guarded ramp. */
    GUARD,
    /** Each bucket of an open window has one owner for good, whom its rows name. */
    OWNERS,
    /** A command's epoch takes effect when its reply says, does what was asked, and stays until the next command. */
    COMMANDS,
    /** The feed gives every node's readers the same positions, runs ahead of no read, and misses no sealed window. */
    FEED,
    /** Log time never goes back, and never runs ahead of real time. */
    LOG_TIME,
    /** While one node stutters or one link is cut, between two nodes or from the Java client to one, events get verdicts, windows turn final and every node answers reads. */
    PROGRESS,
    /** Once the faults are over, every event gets a verdict, every window seals and every replica catches up. No task throws. */
    RECOVERY
}
