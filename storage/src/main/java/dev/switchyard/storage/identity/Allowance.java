package dev.switchyard.storage.identity;

/**
 * How much a store may keep beyond what {@code lateness} needs, which it always keeps.
 *
 * @param rememberS for how long after its time and its acceptance an identity is remembered, room allowing
 * @param memoryAfterS the volumes that closed by this log time must leave memory
 * @param diskAfterS the generations that closed by this log time must be forgotten
 * @param sweptVolumes so many of the newest volumes on disk are searched for every event, and the others only by its time
 * @param spills whether even some that {@code lateness} needs must leave memory. Those are always searched for every event.
 */
public record Allowance(long rememberS, long memoryAfterS, long diskAfterS, int sweptVolumes, boolean spills) {
    /** Far more than any count of seconds, and safe to add to one. */
    public static final long FOR_EVER_S = Long.MAX_VALUE / 2;

    public static final Allowance UNLIMITED =
            new Allowance(FOR_EVER_S, Long.MIN_VALUE, Long.MIN_VALUE, Integer.MAX_VALUE);

    /** Of a node that has memory for all that {@code lateness} needs. */
    public Allowance(long rememberS, long memoryAfterS, long diskAfterS, int sweptVolumes) {
        this(rememberS, memoryAfterS, diskAfterS, sweptVolumes, false);
    }
}
