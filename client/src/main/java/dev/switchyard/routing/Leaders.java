package dev.switchyard.routing;

import dev.switchyard.protocol.GroupId;
import org.jspecify.annotations.Nullable;

/** Says where groups are led. Any thread may ask, and it never blocks. */
@FunctionalInterface
public interface Leaders {
    /** The address of the newest known leader, which may be dead or deposed; null if none is known yet. */
    @Nullable
    String leader(GroupId group);
}
