package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Roster;
import java.util.Map;

/**
 * Hands a lost cluster's control to the nodes of a new one. Its ticks, epochs, versions, plan and trail stay. What named the lost
 * machines, or gave access to them, goes.
 */
final class Succession {
    private final ControlState state;

    Succession(ControlState state) {
        this.state = state;
    }

    void apply(Change.Restored restored) {
        Charter heir = restored.heir();
        Roster founding = Roster.founding(heir);
        // A cut has every log of a split, so none is left to be founded beside its parent.
        state.roster = new Roster(
                state.roster.revision() + 1,
                founding.seats(),
                Placement.founding(heir, state.timeline.routing().logs(state.settings)),
                founding.moves(),
                state.roster.replaceAfterS(),
                null);
        // A cut has no inbox, so these would hold time for ever. Senders resend what only they had.
        state.inboxes = state.inboxes.withSeats(Map::clear);
        new InboxRules(state).cancelClosing();
        // The logs were trimmed by the old retention, in which an archive counts.
        state.logTrimmedS = state.logKeptAfterS();
        Retention own = heir.retention();
        state.config = state.config
                .withTokens(restored.tokens())
                .withRetention(state.config.retention().withArchive(own.archive(), own.archiveS()));
        state.note("(cluster)", "restore", "from an archive, as of " + Words.time(restored.archivedThroughS()), null);
    }
}
