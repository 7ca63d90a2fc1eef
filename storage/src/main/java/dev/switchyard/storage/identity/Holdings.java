package dev.switchyard.storage.identity;

import java.util.List;

/**
 * What one store holds, as of its last generation.
 *
 * @param parts oldest first
 * @param eventsPerS how fast its last few generations came
 * @param rememberedSinceS it has every identity that was accepted from this log time on; 0 if it has forgotten none
 * @param forgottenThroughS no forgotten event has a later time
 */
public record Holdings(List<Part> parts, double eventsPerS, long rememberedSinceS, long forgottenThroughS) {
    public static final Holdings NONE = new Holdings(List.of(), 0, 0, Long.MIN_VALUE);

    /**
     * Identities that are forgotten together.
     *
     * @param ageS they go once this passes the span to remember. Outages do not count.
     */
    public record Part(long ageS, long identities) {}
}
