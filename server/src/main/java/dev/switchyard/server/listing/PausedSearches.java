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

    private final Map<Place, Paused<R>> paused = new LinkedHashMap<>();

    synchronized void put(EventQuery query, EventPage page, R reading) {
        Place place = new Place(query, page.cursor());
        paused.put(place, new Paused<>(page, reading));
        if (paused.size() > MOST) {
            paused.remove(paused.keySet().iterator().next());
        }
        CompletableFuture.delayedExecutor(KEPT_S, TimeUnit.SECONDS).execute(() -> take(place));
    }

    /** With the page that the order asks for, as far as the last one's reading has filled it. Null if there is none. */
    @Nullable
    Paused<R> resume(LogPage.Order order) {
        Paused<R> last = order.limit() == 0 ? null : take(new Place(order.query(), order.after()));
        return last == null ? null : new Paused<>(last.page.next(order.limit()), last.reading);
    }

    private synchronized @Nullable Paused<R> take(Place place) {
        return paused.remove(place);
    }
}
