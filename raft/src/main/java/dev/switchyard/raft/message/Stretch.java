package dev.switchyard.raft.message;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Entries of one term that follow each other.
 *
 * @param previousTerm that of the entry before the first, or {@link #UNKNOWN}
 */
public record Stretch(long term, long first, long last, long previousTerm) {
    public static final long UNKNOWN = -1;

    /**
     * The best log that can be pieced together after an entry, as one stretch for each term. One leader wrote all of a term, so
     * any copies of it fit together. Two terms are joined only where some replica has held them so.
     */
    public static List<Stretch> route(Position after, List<Stretch> pieces) {
        NavigableMap<Long, Stretch> reached = new TreeMap<>();
        reached.put(after.term(), new Stretch(after.term(), after.index() + 1, after.index(), UNKNOWN));
        for (Stretch piece : pieces.stream()
                .sorted(Comparator.comparingLong(Stretch::term)
                        .thenComparingLong(Stretch::first)
                        .thenComparingLong(each -> -each.previousTerm))
                .toList()) {
            Stretch before = piece.previousTerm < piece.term ? reached.get(piece.previousTerm) : null;
            if (before != null && before.first <= piece.first && piece.first <= before.last + 1) {
                reached.putIfAbsent(piece.term, piece);
            }
            reached.computeIfPresent(piece.term, (term, so) -> so.extendedBy(piece));
        }
        List<Stretch> route = new ArrayList<>();
        Stretch step = reached.lastEntry().getValue();
        for (;
                step.term != after.term();
                step = Objects.requireNonNull(reached.get(step.previousTerm)).through(step.first - 1)) {
            route.add(0, step);
        }
        if (step.first <= step.last) {
            route.add(0, step);
        }
        return route;
    }

    private Stretch extendedBy(Stretch piece) {
        return piece.first <= last + 1 ? through(Math.max(last, piece.last)) : this;
    }

    private Stretch through(long index) {
        return new Stretch(term, first, index, previousTerm);
    }
}
