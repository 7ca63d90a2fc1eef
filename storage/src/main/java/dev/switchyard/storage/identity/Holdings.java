package dev.switchyard.storage.identity;

import java.util.List;

/**
 * What one store holds, as of its last generation.
 *
 * @param spare what {@code lateness} does not need, oldest first
 * @param rememberedSinceS an identity that was accepted from this log time on is found whatever its time; 0 if all are
 * @param forgottenThroughS no forgotten event has a later time
 * @param threadsPerVolume what it would take, as a leader, to search one volume on disk for every event
 */
public record Holdings(List<Spare> spare, long rememberedSinceS, long forgottenThroughS, double threadsPerVolume) {
    public static final Holdings NONE = new Holdings(List.of(), 0, Long.MIN_VALUE, 0);

    /** What an {@link Allowance} frees once it reaches that log time. */
    public record Spare(long closedAtS, long memoryBytes, long diskBytes) {}
}
