package dev.switchyard.core.inbox;

import dev.switchyard.core.Log;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import java.util.List;
import java.util.function.Consumer;

/** What an inbox's leader needs of its node. Each reply comes exactly once, later, on the leader's thread. */
public interface InboxHost extends Log {
    /**
     * @param diskBytes the most that it keeps of events that some home may lack
     * @param memoryBytes past this, undelivered events are read back from the log when their turn comes
     * @param idleMs after so long with nothing to store it stops, so that it holds time no longer
     */
    record Limits(long diskBytes, long memoryBytes, long idleMs) {}

    Settings settings();

    Limits limits();

    /** The time between two entries under a steady load. */
    long lingerMs();

    /**
     * An entry with so many events for each log is sorted before it is stored. With fewer, what each run repeats costs more than to
     * gather a round's entries. See journal/cost-of-a-stored-event.md.
     */
    default int leastEventsForAHome() {
        return 200;
    }

    /** Takes it to its home's leader. Those of one round come together, so a host may send a row of the grid as one call. */
    void deliver(Delivery delivery, Consumer<Verdicts> reply);

    /** Reads applied entries back. The reply is empty if that fails. */
    void read(List<Long> indexes, Consumer<List<Bytes>> entries);
}
