package dev.switchyard.client.api;

import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the feed of windows that turned final, were amended or were sealed.
 *
 * @param next the last position that it covers
 * @param cursor what to store, and to ask after for the next page. Unlike a position, it says which cluster gave it out.
 */
public record Changes(List<Change> changes, long next, String cursor) {
    public Changes {
        cursor = cursorOr(cursor, next);
    }

    public Changes(List<Change> changes, long next) {
        this(changes, next, String.valueOf(next));
    }

    /** A node of release 0.6 gives none. */
    static String cursorOr(@Nullable String cursor, long position) {
        return cursor == null ? String.valueOf(position) : cursor;
    }

    /** @param size such as {@code 1m} */
    public record Change(
            long position, String size, Instant start, long version, boolean sealed, Instant asOf, String cursor) {
        public Change {
            cursor = cursorOr(cursor, position);
        }

        public Change(long position, String size, Instant start, long version, boolean sealed, Instant asOf) {
            this(position, size, start, version, sealed, asOf, String.valueOf(position));
        }

        public Window window() {
            return new Window(Durations.parseSeconds(size), start.getEpochSecond());
        }
    }
}
