package dev.switchyard.server.control;

import dev.switchyard.core.control.Grant;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Judges tokens by a node's copy of them, for as long as that is fresh. Any thread may call it. */
public final class TokenCheck {
    /** Far longer than an election. It is also how long a node that is cut off can honour a revoked token. */
    static final long TRUSTED_MS = 30_000;

    private final ClusterLink link;
    private final LongSupplier nowMs;
    private long logTimeS;
    private volatile long trustedUntilMs = Long.MIN_VALUE;

    public TokenCheck(ClusterLink link, LongSupplier nowMs) {
        this.link = link;
        this.nowMs = nowMs;
        link.onChange(this::noteTick);
        noteTick();
    }

    /** Tokens come with the ticks, from control or from a peer. */
    private synchronized void noteTick() {
        if (link.timeline().timeS() > logTimeS) {
            logTimeS = link.timeline().timeS();
            trustedUntilMs = nowMs.getAsLong() + TRUSTED_MS;
        }
    }

    /**
     * Why this node cannot vouch for what its copy says of a token, or null if it can. A client gives up once its token is refused,
     * so it is sent to another node instead.
     */
    public @Nullable String doubt(@Nullable Grant found) {
        if (found == null) {
            return link.timeline().timeS() == 0 || !link.isInTouch()
                    ? "this node does not know the token, but is out of touch with the cluster"
                    : null;
        }
        return nowMs.getAsLong() < trustedUntilMs || link.isInTouch()
                ? null
                : "this node is out of touch with control, so the token may have been revoked; status shows why";
    }
}
