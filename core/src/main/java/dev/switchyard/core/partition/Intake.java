package dev.switchyard.core.partition;

/** What a run of events is sent for. */
public enum Intake {
    LIVE,
    /** What is too late becomes an adjustment. */
    BACKFILL,
    /** What is too late gets no verdict, since the ledger has yet to say whether it may have counted. */
    BACKFILL_LATER,
    /** As {@link #BACKFILL}, and also into a closed log: their senders were refused, and no longer have them. */
    LATE_LIST,
    /** Only asks whether late events have counted. None is backfilled or listed. */
    LATE_CHECK,
    /**
     * As {@link #BACKFILL}, for events that a lost cluster has counted. The run follows a varint with its tick, and is taken at no
     * other, since a copy that was held up would count again. See {@link TickIdentities}.
     */
    ARCHIVED,
    /** The log has no room for new identities, so it answers only resends. */
    RESENDS_ONLY,
    /** Likewise, and the answers wait for the next tick's entry, since the followers have room for no other. */
    RESENDS_AT_TICK,
    /**
     * An inbox delivers events that it has answered for. The run follows a varint with their {@code logged_by}. A log whose time
     * is past that has had them before, and answers with its time and no verdicts. None goes on a list of refusals, since
     * the inbox keeps each until it counts.
     */
    STORED,
    /** As {@link #STORED}, for events that this log's time waits for. So no limit that only time lifts holds them back. */
    DUE;

    public boolean isFromInbox() {
        return this == STORED || this == DUE;
    }

    boolean isOfLateList() {
        return this == LATE_LIST || this == LATE_CHECK;
    }

    public boolean lacksRoom() {
        return this == RESENDS_ONLY || this == RESENDS_AT_TICK;
    }
}
