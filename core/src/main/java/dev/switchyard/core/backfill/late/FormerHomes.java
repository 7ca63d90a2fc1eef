package dev.switchyard.core.backfill.late;

import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.BitSet;
import java.util.stream.IntStream;

/** An event, like a refusal, stays in the log that judged it. */
public final class FormerHomes {
    private FormerHomes() {}

    /** The log that takes the events now, and those that may have before a split, or before their buckets were widened. */
    public static BitSet andPresent(int log, Bytes events, Routing routing, Settings settings) {
        Widths widths = routing.widths();
        Partitioner founded = settings.partitioner();
        Partitioner present = founded.withLogs(routing.logs(settings)).with(widths);
        BitSet homes = new BitSet();
        homes.set(log);
        boolean anyMoved = !widths.isEmpty() || present.logs() > founded.logs();
        for (EventReader event = new EventReader(events); anyMoved && event.next(); ) {
            long idHash = Partitioner.idHash(event.array(), event.idOffset(), event.idLength());
            for (int ever = widths.ever(event.bucket()); ever != 0; ever &= ever - 1) {
                homes.set(present.logAtWidth(event.bucket(), idHash, Integer.lowestOneBit(ever)));
            }
        }
        for (int each : homes.stream().toArray()) {
            IntStream.iterate(founded.logs(), count -> count <= each, count -> 2 * count)
                    .forEach(count -> homes.set(each % count));
        }
        return homes;
    }
}
