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
    /**
     * As {@link #BACKFILL}, for events that a lost cluster has counted. The run follows a varint with its tick, and is taken at no
     * other, since a copy that was held up would count again. See {@link TickIdentities}.
     */
    ARCHIVED,
    /** The log has no room for new identities, so it answers only resends. */
    RESENDS_ONLY,
    /** Likewise, and the answers wait for the next tick's entry, since the followers have room for no other. */
    RESENDS_AT_TICK;

    public boolean lacksRoom() {
        return this == RESENDS_ONLY || this == RESENDS_AT_TICK;
    }
}
