package dev.switchyard.server.control;

import dev.switchyard.core.control.Change;
import dev.switchyard.raft.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that nodes know decisions which control's log lacks, as after {@code declare-current} has given entries up. Any new
 * decision would get a number that is used, and so be confirmed and ignored. So control makes none, and only keeps time and
 * looks after replicas. Windows then seal as was last decided, and can be moved to a new cluster.
 */
final class LostDecisions {
    private static final Logger LOG = LoggerFactory.getLogger(LostDecisions.class);
    static final String WARNING =
            "control has lost decisions that the nodes still follow, so it takes no commands, and shows old versions and ramps."
                    + " Stop the senders, take a backup once their windows have sealed, and restore it into a new cluster";

    private final Replica replica;
    /** A leader that has only been deposed sees the same, and loses nothing by deciding no more. */
    private volatile boolean suspected;

    private volatile boolean certain;

    LostDecisions(Replica replica) {
        this.replica = replica;
    }

    void compare(View.Position own, View.Position nodes) {
        if (!certain && (nodes.config() > own.config() || nodes.epoch() > own.epoch())) {
            suspected = true;
            replica.confirmLeading().thenRun(() -> {
                certain = true;
                LOG.error(WARNING);
            });
        }
    }

    boolean areSuspected() {
        return suspected;
    }

    boolean areCertain() {
        return certain;
    }

    boolean forbid(Change change) {
        return suspected
                && !(change instanceof Change.Joined
                        || change instanceof Change.Moves
                        || change instanceof Change.Born);
    }
}
