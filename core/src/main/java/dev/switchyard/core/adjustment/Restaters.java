package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.EventRange;
import java.util.List;
import java.util.Map;

/** The versions that spans were restated with. Each computes the later backfills of the windows within its span. */
public record Restaters(SortedStore store) {
    private static final int MARK = -4;

    /** @param number counts restatements from 1 */
    public record Span(long number, long fromS, long untilS, String version) {}

    /** It travels as a slice without bytes. */
    public static AdjustmentSlice mark(long fromS, long untilS, String version, String build) {
        return AdjustmentSlice.empty(
                new AdjustmentSlice.Basis(MARK, fromS, untilS, EventRange.ALL, 0, Map.of(version, build)));
    }

    /** Oldest first. */
    List<Span> all() {
        return list().all();
    }

    private StoredList<Span> list() {
        return new StoredList<>(store, AdjustmentKeys.RESTATERS, Span.class);
    }

    /** Returns whether it was a mark. */
    boolean take(AdjustmentSlice.Basis basis) {
        if (basis.partition() != MARK) {
            return false;
        }
        long number = all().stream().mapToLong(Span::number).max().orElse(0) + 1;
        list().removeIf(old -> basis.from() <= old.fromS && old.untilS <= basis.through());
        list().add(new Span(
                number,
                basis.from(),
                basis.through(),
                basis.builds().keySet().iterator().next()));
        return true;
    }
}
