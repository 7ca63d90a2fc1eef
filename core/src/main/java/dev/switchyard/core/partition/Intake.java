package dev.switchyard.core.partition;

/** What a run of events is sent for. */
public enum Intake {
    LIVE,
    /** What is too late becomes an adjustment. */
    BACKFILL,
    /** As {@link #BACKFILL}, and also into a closed log: their senders were refused, and no longer have them. */
    LATE_LIST,
    /**
     * As {@link #BACKFILL}, for events that a lost cluster has counted. The run follows a varint with its tick, and is taken at no
     * other, since a copy that was held up would count again. See {@link TickIdentities}.
     */
    ARCHIVED,
    /** The log has no room for new identities, so it answers only resends. */
    RESENDS_ONLY
}
