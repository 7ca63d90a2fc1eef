package dev.switchyard.core.inbox;

import dev.switchyard.core.block.RunSorter;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes an entry's <i>leftover</i>: the same entry, without the events that their homes have had. While a home is down, a replica
 * keeps those in its snapshot, and so can drop its log. The floors are facts, so each replica does that by itself. For one thread.
 */
public final class Sieve {
    private final Timeline timeline;
    private final Floors floors;
    private final Settings settings;
    private final RunSorter sorter = new RunSorter(EventFormat.MAX_RUN_BYTES);
    private final Map<Long, Partitioner> homesAt = new HashMap<>();

    public Sieve(Timeline timeline, Floors floors, Settings settings) {
        this.timeline = timeline;
        this.floors = floors;
        this.settings = settings;
    }

    /** Whether some home still lacks events with that {@code logged_by}, which all but the lagging ones have had for so long. */
    boolean isWorthIt(long loggedByS, long afterS) {
        return floors.leastS() <= loggedByS && takes(loggedByS + afterS);
    }

    /** Whether those events have their homes for good, and all but the lagging ones have had them. */
    boolean takes(long loggedByS) {
        return loggedByS <= timeline.timeS() && loggedByS < floors.commonS();
    }

    /** For an entry that {@link InboxState#toSift} has named. */
    public Bytes leftoverOf(Bytes stored) {
        InboxEntry entry = InboxEntry.decode(stored);
        long loggedByS = entry.timeS() + Floors.SLACK_S;
        Partitioner homes = homesAt.computeIfAbsent(
                loggedByS, atS -> Hold.upTo(timeline, atS).routing().newest().partitioner(settings));
        List<Bytes> left = entry.runs().stream()
                .map(run -> sorter.keep(run, homes, home -> floors.of(home) <= loggedByS))
                .filter(run -> !run.isEmpty())
                .toList();
        return new InboxEntry(entry.timeS(), false, 0, left).encode();
    }
}
