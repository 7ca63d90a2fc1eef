package dev.switchyard.core.restore;

import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a group stands. It must come from a leader that a majority has confirmed since the question was asked, so that it holds all that
 * any other group had heard from this one by then.
 *
 * @param index of the last entry that was applied
 * @param epoch the newest that it has
 * @param objection why no cut can be made of such a state; null if one can
 * @param control null unless the group is control
 * @param root null unless the group is the root of a sharded ledger
 * @param identities how many a log remembers
 */
public record Reading(
        long index,
        long timeS,
        long epoch,
        @Nullable String objection,
        @Nullable OfControl control,
        @Nullable ShardReportReply root,
        long identities) {
    private static final String AWAITS_RESTORE = "the cluster awaits a restore";

    /**
     * @param foundedS the first tick
     * @param declaredS log time of the last {@code declare-current} in the trail; 0 if it has none
     */
    public record OfControl(long revision, int logs, long foundedS, long declaredS) {}

    public static Reading of(long index, ControlState state) {
        Routing routing = state.timeline().routing();
        OfControl own = new OfControl(
                state.config().revision(),
                routing.logs(state.settings),
                state.timeline().tickFromS(0),
                state.lastDeclaredS());
        return new Reading(index, state.timeS(), routing.newestNumber(), objectionTo(state), own, null, 0);
    }

    private static @Nullable String objectionTo(ControlState state) {
        if (state.timeline().routing().clusterVersion() < ClusterVersion.THIRD) {
            return "the upgrade has not been finalized";
        }
        return Past.holds(state.timeline(), state.config().past()) ? AWAITS_RESTORE : null;
    }

    public static Reading of(long index, GroupId group, LedgerReads ledger, Settings settings) {
        boolean isRoot = !group.isLedgerShard() && !settings.shardGroups().isEmpty();
        // A backup opens the cluster to events long before the ledger has all of it.
        String objection = ledger.inheritedThroughS().isEmpty() ? AWAITS_RESTORE : null;
        return new Reading(
                index, ledger.timeS(), ledger.epoch(), objection, null, isRoot ? ledger.standing(0) : null, 0);
    }

    public static Reading of(PartitionState log, long identities) {
        return new Reading(log.index(), log.timeS(), log.routing().newestNumber(), null, null, null, identities);
    }

    OfControl ofControl() {
        return Objects.requireNonNull(control);
    }
}
