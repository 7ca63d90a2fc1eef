package dev.switchyard.server.control;

import dev.switchyard.core.control.Change;
import dev.switchyard.raft.Replica;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
    private final Set<String> compared = ConcurrentHashMap.newKeySet();

    LostDecisions(Replica replica) {
        this.replica = replica;
    }

    void compare(View.Position own, String node, View.Position nodes) {

        if (!certain && (nodes.config() > own.config() || nodes.epoch() > own.epoch())) {
            suspected = true;
            replica.confirmLeading().thenRun(() -> {
                certain = true;
                LOG.error(WARNING);
            });
        }
        compared.add(node);
    }

    /** A new leader waits for two nodes, since one may be its own, which has lost as much as it. */
    boolean arePossible() {
        return compared.size() < 2 || suspected;
    }

    boolean areCertain() {
        return certain;
    }

    boolean forbid(Change change) {
        return arePossible()
                && !(change instanceof Change.Joined
                        || change instanceof Change.Moves
                        || change instanceof Change.Born
                        || (change instanceof Change.OfInbox && !(change instanceof Change.PlaceInbox)));
    }
}
