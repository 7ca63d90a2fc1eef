package dev.switchyard.core.feed;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Feeds a leading partition's log to every lane that the ledger waits for. It lives on the partition's loop. */
public final class LaneFeeders {
    /** An owner that is stuck or has no worker never gets there. */
    private static final long MOST_WAIT_FOR_OWNERS_MS = 5_000;

    private final int partition;
    private final Feed.Source source;
    private final FeedHost host;
    private final Map<Lane, LaneFeeder> feeders = new TreeMap<>();
    private final long ledSinceMs;

    public LaneFeeders(int partition, Feed.Source source, FeedHost host) {
        this.partition = partition;
        this.source = source;
        this.host = host;
        ledSinceMs = host.nowMs();
    }

    /** Takes the cursors as they stood after those chunks were offered. */
    public void answered(Cursors cursors, List<Commit> offered) {
        List<Cursors.Cursor> toFeed = cursors.toFeed();
        for (Lane lane : List.copyOf(feeders.keySet())) {
            if (toFeed.stream().map(Cursors.Cursor::lane).noneMatch(lane::equals)) {
                Objects.requireNonNull(feeders.remove(lane)).close();
            }
        }
        boolean ownersReplay = host.nowMs() - ledSinceMs < MOST_WAIT_FOR_OWNERS_MS
                && toFeed.stream().map(Cursors.Cursor::lane).anyMatch(lane -> !lane.shadow() && !hasReplayed(lane));
        for (Cursors.Cursor cursor : toFeed) {
            if (feeders.containsKey(cursor.lane()) || !(ownersReplay && onlyDelaysSealing(cursor.lane()))) {
                feeders.computeIfAbsent(cursor.lane(), lane -> new LaneFeeder(lane, partition, source, host))
                        .answered(cursor.tickS(), offered);
            }
        }
    }

    private boolean hasReplayed(Lane lane) {
        LaneFeeder feeder = feeders.get(lane);
        return feeder != null && feeder.hasReplayed();
    }

    /** A new leader starts these after its owners, whose windows are late already. A shadow that waited would look slow. */
    private static boolean onlyDelaysSealing(Lane lane) {
        return lane.shadow() && lane.role() != Lane.Role.SHADOW;
    }

    /** The partition's state has just applied the entry. */
    public void applied(long previousIndex, long index, Bytes entry) {
        for (LaneFeeder feeder : feeders.values()) {
            feeder.applied(previousIndex, index, entry);
        }
    }

    public void close() {
        feeders.values().forEach(LaneFeeder::close);
    }
}
