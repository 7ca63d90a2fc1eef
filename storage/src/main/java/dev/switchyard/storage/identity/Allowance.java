package dev.switchyard.storage.identity;

/**
 * What a node tells its stores.
 *
 * @param rememberS for how long after its time and its acceptance an identity is remembered; {@code lateness} at least
 * @param asOfS the log time up to which the node has heard from control. An operator may have raised that span since.
 * @param spillUpTo the oldest volume must leave memory while fewer than so many are on disk; 0 if memory is not short
 */
public record Allowance(long rememberS, long asOfS, int spillUpTo) {
    /** Far more than any count of seconds, and safe to add to one. */
    public static final long FOR_EVER_S = Long.MAX_VALUE / 2;

    public static final Allowance UNLIMITED = new Allowance(FOR_EVER_S, FOR_EVER_S, 0);
}
