package dev.switchyard.server.inbox;

import dev.switchyard.server.partition.EntryBudget;
import java.util.function.DoubleSupplier;

/**
 * The time between two entries of a node's inbox under a steady load. An entry costs its three machines about 2 ms, so a busy one
 * writes half as many: its acks would otherwise wait longer for a core. See journal/cost-of-a-stored-event.md.
 */
final class InboxBeat {
    private static final double BUSY = 0.7;

    /** Far enough below that the cores which it saves do not switch it back. */
    private static final double CALM = 0.6;

    private final long calmMs;
    private final DoubleSupplier load;
    private volatile boolean isBusy;

    /** @param load the share of the cores' time that was used since it was last asked */
    InboxBeat(EntryBudget budget, DoubleSupplier load) {
        calmMs = budget.inboxLingerMs();
        this.load = load;
    }

    void look() {
        isBusy = load.getAsDouble() > (isBusy ? CALM : BUSY);
    }

    long lingerMs() {
        return isBusy ? 2 * calmMs : calmMs;
    }
}
