package dev.switchyard.core.partition;

/** What a run of events is sent for. */
public enum Intake {
    LIVE,
    /** What is too late becomes an adjustment. */
    BACKFILL,
    /** A backfill of events that were refused. Their senders may have had them accepted since, with any time. */
    REFUSED_BEFORE
}
