package dev.switchyard.storage.identity;

/**
 * What a node tells its stores.
 *
 * @param rememberS for how long after its time and its acceptance an identity is remembered; {@code lateness} at least
 * @param asOfS the log time up to which the node has heard from control. An operator may have raised that span since.
 */
public record Allowance(long rememberS, long asOfS, MemoryShare memory) {
    /** Far more than any count of seconds, and safe to add to one. */
    public static final long FOR_EVER_S = Long.MAX_VALUE / 2;

    /** Until the node has seen what it holds. */
    public static final Allowance FIRST = new Allowance(FOR_EVER_S, FOR_EVER_S, MemoryShare.FIRST);
}
