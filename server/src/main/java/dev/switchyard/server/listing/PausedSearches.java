package dev.switchyard.server.listing;

import dev.switchyard.core.listing.EventCursor;
import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.listing.EventQuery;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where the last few pages ended, so that the next ones need not read the same events again. It only saves time, since a cursor
 * holds on any node. Any thread may call it.
 *
 * @param <R> the reading that fed the page
 */
final class PausedSearches<R> {
    /** Each holds a page, and a log's names or some segments. */
    private static final int MOST = 8;

    private static final long KEPT_S = 30;

    record Paused<R>(EventPage page, R reading) {}

    private record Place(EventQuery query, EventCursor cursor) {}

    /** @param isAhead whether the page begins at its place, and does not end there */
    private record Kept<R>(Paused<R> search, boolean isAhead) {}

    private final Map<Place, Kept<R>> kept = new LinkedHashMap<>();

    void put(EventQuery query, EventPage page, R reading) {
        keep(new Place(query, page.cursor()), new Kept<>(new Paused<>(page, reading), false));
    }

    /** Likewise, and returns the next page, which the caller may begin to fill before it is asked for. */
    EventPage putAhead(EventQuery query, EventPage page, R reading) {
        EventPage next = page.next(page.limit());
        keep(new Place(query, page.cursor()), new Kept<>(new Paused<>(next, reading), true));
        return next;
    }

    /** With the page that the order asks for, as far as it is filled. Null if there is none. */
    @Nullable
    Paused<R> resume(LogPage.Order order) {
        Kept<R> last = order.limit() == 0 ? null : take(new Place(order.query(), order.after()));
        if (last == null || (last.isAhead && last.search.page.limit() > order.limit())) {
            return null;
        }
        return last.isAhead ? last.search : new Paused<>(last.search.page.next(order.limit()), last.search.reading);
    }

    private synchronized void keep(Place place, Kept<R> search) {
        kept.put(place, search);
        if (kept.size() > MOST) {
            kept.remove(kept.keySet().iterator().next());
        }
        CompletableFuture.delayedExecutor(KEPT_S, TimeUnit.SECONDS).execute(() -> take(place));
    }

    private synchronized @Nullable Kept<R> take(Place place) {
        return kept.remove(place);
    }
}
