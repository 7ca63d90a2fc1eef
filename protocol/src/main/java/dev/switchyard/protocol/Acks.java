package dev.switchyard.protocol;

/** What a sender waits for. */
public enum Acks {
    /** The verdict of each event's log. */
    JUDGED,
    /** That, or {@link Verdict#STORED} from one inbox. */
    STORED
}
