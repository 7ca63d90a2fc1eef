package dev.switchyard.storage.identity;

/**
 * How much a store may keep beyond what {@code lateness} needs, which it always keeps.
 *
 * @param rememberS for how long after its time and its acceptance an identity is remembered, room allowing
 * @param memoryAfterS the volumes that closed by this log time must leave memory
 * @param diskAfterS the generations that closed by this log time must be forgotten
 */
public record Allowance(long rememberS, long memoryAfterS, long diskAfterS) {
    /** Far more than any count of seconds, and safe to add to one. */
    public static final long FOR_EVER_S = Long.MAX_VALUE / 2;

    public static final Allowance UNLIMITED = new Allowance(FOR_EVER_S, Long.MIN_VALUE, Long.MIN_VALUE);
}
