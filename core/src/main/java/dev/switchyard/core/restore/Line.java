package dev.switchyard.core.restore;

import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.util.Comparator;
import java.util.List;

/**
 * One unbroken history of the cluster. A group that goes on from an old disk writes other entries at indexes that the archive has already,
 * so its objects are kept by line, and the next line uploads everything again. The store notes each line before any cut has it, since the
 * group may be past the last cut's index by the time that upload ends.
 *
 * @param declaredS log time of the last {@code declare-current} when it began; 0 if there was none
 */
record Line(long number, long declaredS) {
    private static final String LINES = "state/lines/";

    /** @param leastNumber that of the newest cut, in case the store has lost the note */
    static Line newestIn(ObjectStore store, long leastNumber) {
        return store.list(LINES).stream()
                .filter(name -> name.matches("\\d{1,18}-\\d{1,18}"))
                .map(name -> name.split("-", 2))
                .map(parts -> new Line(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
                .filter(line -> line.number >= leastNumber)
                .max(Comparator.comparingLong(Line::number).thenComparingLong(Line::declaredS))
                .orElse(new Line(leastNumber, 0));
    }

    /** The trail forgets old commands, so it is no news if it has none. */
    boolean predates(long lastDeclaredS) {
        return lastDeclaredS != 0 && lastDeclaredS != declaredS;
    }

    void beginNextIn(ObjectStore store, long lastDeclaredS) {
        store.create(LINES + (number + 1) + "-" + lastDeclaredS, List.of(Bytes.utf8("line")));
    }
}
