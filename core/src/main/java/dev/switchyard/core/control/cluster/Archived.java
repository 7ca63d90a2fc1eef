package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.GroupId;
import org.jspecify.annotations.Nullable;

/**
 * How far a node has copied one group into the archive.
 *
 * @param sinceS the archive has all that was logged from this time on; 0 if it has everything
 * @param throughS and before this one; 0 until that is known
 * @param problem what its last try failed on
 */
public record Archived(
        GroupId group,
        String url,
        long sinceS,
        long throughS,
        @Nullable String problem) {}
