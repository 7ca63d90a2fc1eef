package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.EventRange;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The builds that spans were restated with. Each computes the later backfills of the windows within its span. */
public record Restaters(SortedStore store) {
    static final int MARK = -4;

    /** @param number counts restatements from 1 */
    public record Span(long number, long fromS, long untilS, String version, String build) {
        private Span between(long firstS, long pastS) {
            return new Span(number, Math.max(fromS, firstS), Math.min(untilS, pastS), version, build);
        }
    }

    /** It travels as a slice without bytes. */
    public static AdjustmentSlice mark(long fromS, long untilS, String version, String build) {
        return AdjustmentSlice.empty(
                new AdjustmentSlice.Basis(MARK, fromS, untilS, EventRange.ALL, 0, Map.of(version, build)));
    }

    /** @param spans oldest first */
    public static Optional<Span> lastOf(Window window, List<Span> spans) {
        return spans.stream()
                .filter(each -> each.fromS <= window.startS() && window.endS() <= each.untilS)
                .reduce((older, newer) -> newer);
    }

    /** Oldest first. */
    public List<Span> all() {
        return list().all();
    }

    private StoredList<Span> list() {
        return new StoredList<>(store, AdjustmentKeys.RESTATERS, Span.class);
    }

    /** Spans whose later backfills have gone to another build, each with a build that its rows are still from. */
    StoredList<Span> handedOver() {
        return new StoredList<>(store, AdjustmentKeys.HANDED_OVER, Span.class);
    }

    /** Returns whether it was a mark. One that comes without a run has computed nothing again. */
    boolean take(AdjustmentSlice slice) {
        AdjustmentSlice.Basis basis = slice.basis();
        if (basis.partition() != MARK) {
            return false;
        }
        long number = all().stream().mapToLong(Span::number).max().orElse(0) + 1;
        Predicate<Span> within = old -> basis.from() <= old.fromS && old.untilS <= basis.through();
        if (slice.run() == 0) {
            all().stream()
                    .map(old -> old.between(basis.from(), basis.through()))
                    .filter(part -> part.fromS < part.untilS)
                    .forEach(handedOver()::add);
        } else {
            handedOver().removeIf(within);
        }
        list().removeIf(within);
        list().add(new Span(
                number,
                basis.from(),
                basis.through(),
                basis.builds().keySet().iterator().next(),
                basis.builds().values().iterator().next()));
        return true;
    }
}
