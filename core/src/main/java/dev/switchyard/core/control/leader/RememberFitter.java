package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.GroupId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** After an upgrade from 0.4 or earlier, finds the span for identities that every node can keep, so that ingest goes on. */
final class RememberFitter {
    /** Long enough for a node to weigh the replicas that it has opened, and to say so. */
    private static final long SETTLE_MS = 3_000;

    private static final long MINUTE_S = 60;

    private final ControlState state;
    private final NodeReports census;
    private long dueMs = Long.MAX_VALUE;

    RememberFitter(ControlState state, NodeReports census) {
        this.state = state;
        this.census = census;
    }

    Optional<Change> next(long nowMs) {
        if (!isAwaited()) {
            return Optional.empty();
        }
        if (dueMs == Long.MAX_VALUE && isEveryLogLed(nowMs)) {
            dueMs = nowMs + SETTLE_MS;
        }
        if (nowMs < dueMs) {
            return Optional.empty();
        }
        return census.allUp(nowMs).stream()
                .map(node -> node.beat().remembered().keepableS())
                .min(Long::compare)
                .map(keepableS -> new Change.FitRemember(keepableS - keepableS % MINUTE_S));
    }

    /** The fitting would overrule it, since it cannot tell an operator's new span from the older release's. */
    @Nullable
    String objection(Command.SetRetention command) {
        return command.rememberS() != null && isAwaited()
                ? "the upgrade is still fitting --remember to the nodes' room; try again a few seconds after every log has a leader"
                : null;
    }

    private boolean isAwaited() {
        return state.config.retention().rememberSetBy() == Retention.SetBy.OLDER_RELEASE;
    }

    private boolean isEveryLogLed(long nowMs) {
        var led = census.leaders(nowMs).keySet();
        return census.complete(state.roster, nowMs)
                && state.roster.placement().keySet().stream()
                        .filter(GroupId::isPartition)
                        .allMatch(led::contains);
    }
}
