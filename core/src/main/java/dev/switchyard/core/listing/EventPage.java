package dev.switchyard.core.listing;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.partition.LoggedEvents;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;

/** Gathers the events of one log that match a query and follow a cursor, until it is full. */
public final class EventPage implements LoggedEvents {
    private static final int MAX_BYTES = 2 << 20;

    private final EventQuery query;
    private final long[] bucket;
    private final int limit;
    private final Encoder json = new Encoder();
    private int count;
    private boolean full;
    private EventCursor cursor;

    // The matches so far at the cursor's log time, those of earlier pages included.
    private long accepted;
    private long adjusted;

    public EventPage(EventQuery query, EventCursor after, int limit) {
        this.query = query;
        this.limit = limit;
        cursor = after;
        bucket = query.bucket().words();
    }

    @Override
    public void events(long loggedS, boolean backfilled, BlockReader events) {
        reach(loggedS);
        if (loggedS != cursor.loggedS()) {
            return;
        }
        for (int found = events.nextStretch(); found > 0 && !full; found = events.nextStretch()) {
            for (int from = 0; from < found; from += Long.SIZE) {
                for (long left = events.inBuckets(from, bucket); left != 0 && !full; left &= left - 1) {
                    events.moveTo(from + Long.numberOfTrailingZeros(left));
                    if (query.matches(events)) {
                        take(events, backfilled);
                    }
                }
            }
        }
    }

    private void take(BlockReader event, boolean backfilled) {
        if (backfilled ? ++adjusted <= cursor.adjusted() : ++accepted <= cursor.accepted()) {
            return;
        }
        full = count >= limit || json.size() >= MAX_BYTES;
        if (!full) {
            json.putUtf8(count++ == 0 ? "" : ",").putRaw(ListedEvent.json(event, cursor.loggedS(), backfilled));
            cursor = new EventCursor(
                    cursor.log(),
                    cursor.loggedS(),
                    Math.max(accepted, cursor.accepted()),
                    Math.max(adjusted, cursor.adjusted()));
        }
    }

    /** Says that it has been given every event that was logged before this time. */
    public void reach(long loggedS) {
        if (!full && loggedS > cursor.loggedS()) {
            cursor = EventCursor.at(cursor.log(), loggedS);
            accepted = 0;
            adjusted = 0;
        }
    }

    /** Whether it has met an event that it had no room for. */
    public boolean isFull() {
        return full;
    }

    public EventCursor cursor() {
        return cursor;
    }

    public int count() {
        return count;
    }

    /** The events' objects, with commas between them. */
    public Bytes json() {
        return json.bytes();
    }
}
