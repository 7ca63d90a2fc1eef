package dev.switchyard.routing;

import dev.switchyard.protocol.GroupId;
import org.jspecify.annotations.Nullable;

/** Says where groups are led. Any thread may ask, and it never blocks. */
@FunctionalInterface
public interface Leaders {
    long HANDOVER_GRACE_MS = 100;

    /** The address of the newest known leader, which may be dead or deposed; null if none is known yet. */
    @Nullable
    String leader(GroupId group);

    /** How long to wait for answers from an address that is no longer named. One that hands over in good order still gives them. */
    default long handoverGraceMs() {
        return HANDOVER_GRACE_MS;
    }
}
