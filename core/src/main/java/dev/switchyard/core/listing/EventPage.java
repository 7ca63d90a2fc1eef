package dev.switchyard.core.listing;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.partition.LoggedEvents;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers the events of one log that match a query and follow a cursor, until it is full. It keeps what it is given
 * after that, so that the {@linkplain #next next page} can go on with the same reading.
 */
public final class EventPage implements LoggedEvents {
    private static final int MAX_BYTES = 2 << 20;

    private final EventQuery query;
    private final long[] bucket;
    private final int limit;
    private final ListedEvents json;
    private final List<Consumer<EventPage>> left = new ArrayList<>();
    private int count;
    private boolean full;
    private EventCursor cursor;

    // The matches so far at the cursor's log time, those of earlier pages included.
    private long accepted;
    private long adjusted;

    public EventPage(EventQuery query, EventCursor after, int limit) {
        this(query, after, limit, 0);
    }

    private EventPage(EventQuery query, EventCursor after, int limit, int expectedBytes) {
        json = new ListedEvents(expectedBytes);
        this.query = query;
        this.limit = limit;
        cursor = after;
        bucket = query.bucket().words();
    }

    /** The page after this one, which has been given all that this one had no room for. Call it once. */
    public EventPage next(int nextLimit) {
        EventPage next = new EventPage(query, cursor, nextLimit, json.size() + json.size() / 16);
        next.accepted = accepted;
        next.adjusted = adjusted;
        left.forEach(given -> given.accept(next));
        left.clear();
        return next;
    }

    @Override
    public void events(long loggedS, boolean backfilled, BlockReader events) {
        if (full) {
            left.add(next -> next.events(loggedS, backfilled, events));
            return;
        }
        reach(loggedS);
        if (loggedS != cursor.loggedS()) {
            return;
        }
        for (int found = events.nextStretch(); found > 0 && !full; found = events.nextStretch()) {
            for (int from = 0; from < found; from += Long.SIZE) {
                for (long bits = events.inBuckets(from, bucket); bits != 0 && !full; bits &= bits - 1) {
                    events.moveTo(from + Long.numberOfTrailingZeros(bits));
                    if (query.matches(events)) {
                        take(events, backfilled);
                    }
                }
            }
        }
    }

    private void take(BlockReader event, boolean backfilled) {
        boolean isListed = backfilled ? adjusted < cursor.adjusted() : accepted < cursor.accepted();
        if (!isListed && (count >= limit || json.size() >= MAX_BYTES)) {
            full = true;
            events(cursor.loggedS(), backfilled, event.only(event.position(), Integer.MAX_VALUE));
            return;
        }
        adjusted += backfilled ? 1 : 0;
        accepted += backfilled ? 0 : 1;
        if (!isListed) {
            count++;
            json.add(event, cursor.loggedS(), backfilled);
            cursor = new EventCursor(
                    cursor.log(),
                    cursor.loggedS(),
                    Math.max(accepted, cursor.accepted()),
                    Math.max(adjusted, cursor.adjusted()));
        }
    }

    /** Says that it has been given every event that was logged before this time. */
    public void reach(long loggedS) {
        if (full) {
            left.add(next -> next.reach(loggedS));
        } else if (loggedS > cursor.loggedS()) {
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

    public int limit() {
        return limit;
    }

    public int count() {
        return count;
    }

    /** The events' objects, with commas between them. */
    public Bytes json() {
        return json.json();
    }
}
