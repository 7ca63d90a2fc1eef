package dev.switchyard.server.overload;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each tenant that waits an equal share of work, however much it has queued. An item's place is where it would finish if
 * all tenants were served at once, which is known as self-clocked fair queueing.
 */
final class FairQueue<T> {
    private static final class Line {
        final long tenant;
        long endsAt;
        int items;

        Line(long tenant) {
            this.tenant = tenant;
        }
    }

    private record Place<T>(T item, Line line, long work, long endsAt, long arrival) {}

    private final Map<Long, Line> lines = new HashMap<>();
    private final NavigableSet<Place<T>> byTurn =
            new TreeSet<>(Comparator.<Place<T>>comparingLong(Place::endsAt).thenComparingLong(Place::arrival));
    private final Set<Place<T>> byArrival = new LinkedHashSet<>();
    private long served;
    private long arrivals;

    void add(T item, long tenant, long work) {
        Line line = lines.computeIfAbsent(tenant, Line::new);
        line.endsAt = Math.max(line.endsAt, served) + work;
        line.items++;
        Place<T> place = new Place<>(item, line, work, line.endsAt, arrivals++);
        byTurn.add(place);
        byArrival.add(place);
    }

    boolean isEmpty() {
        return byTurn.isEmpty();
    }

    /** The first item of a tenant that may go. Those that are passed over keep their places. */
    @Nullable
    T removeNext(LongPredicate mayGo) {
        Set<Line> passedOver = new HashSet<>();
        for (Iterator<Place<T>> places = byTurn.iterator(); passedOver.size() < lines.size(); ) {
            Place<T> place = places.next();
            if (mayGo.test(place.line.tenant)) {
                served = byTurn.first().endsAt;
                return remove(place);
            }
            passedOver.add(place.line);
        }
        return null;
    }

    boolean holds(long tenant) {
        return lines.containsKey(tenant);
    }

    /** The newest item of the tenant that has queued most. */
    T removeLast() {
        Place<T> last = byTurn.last();
        last.line.endsAt -= last.work;
        return remove(last);
    }

    T oldest() {
        return byArrival.iterator().next().item;
    }

    T removeOldest() {
        return remove(byArrival.iterator().next());
    }

    private T remove(Place<T> place) {
        byTurn.remove(place);
        byArrival.remove(place);
        if (--place.line.items == 0) {
            lines.remove(place.line.tenant);
        }
        return place.item;
    }
}
