package dev.switchyard.core.adjustment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The corrections that have begun, and that the adjustments do not yet hold whole. A backup carries them.
 *
 * @param lost those that nothing waits for any more; releases up to 0.4 listed none
 */
public record Unfinished(
        List<Span> spans,
        List<StaleBackfills.Stale> stale,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<LostCorrection> lost) {
    public static final Unfinished NONE = new Unfinished(List.of(), List.of());

    public Unfinished(List<Span> spans, List<StaleBackfills.Stale> stale) {
        this(spans, stale, List.of());
    }

    /**
     * One that is restated in part.
     *
     * @param afterPosition the adjustments up to this one hold every restatement whole
     */
    public record Span(long fromS, long untilS, long afterPosition) {
        /** Whether the block may be one of those parts. */
        public boolean holds(AdjustmentBlock block) {
            Window window = block.window();
            return block.restated()
                    && block.position() > afterPosition
                    && fromS <= window.startS()
                    && window.endS() <= untilS;
        }
    }

    public static Unfinished in(SortedStore store) {
        return new Unfinished(
                new RestatedSpans(store).unfinished(),
                new StaleBackfills(store).all(),
                new LostCorrections(store).all());
    }

    /** A restored cluster lacks the events to finish them, so they stay until an operator abandons them. */
    public void restoreTo(SortedStore store) {
        spans.forEach(span -> new RestatedSpans(store).beginAPiece(span.fromS, span.untilS, span.afterPosition));
        stale.forEach(new StaleBackfills(store)::inherit);
        lost.forEach(each -> new LostCorrections(store).add(each.asInherited()));
    }

    /** The stale backfills that this cluster will restate by itself. */
    public List<StaleBackfills.Stale> toMend() {
        return stale.stream().filter(StaleBackfills.Stale::canBeMended).toList();
    }

    /** Whether invoices wait for some. */
    public boolean any() {
        return !spans.isEmpty() || !stale.isEmpty();
    }

    /** The last position, up to this one, through which no restatement is recorded in part. */
    public long wholeThrough(long position) {
        return spans.stream().mapToLong(Span::afterPosition).reduce(position, Math::min);
    }

    /** The first few, for an operator. */
    public String describe() {
        List<String> all = Stream.concat(
                        spans.stream().map(span -> new Window(span.untilS - span.fromS, span.fromS)),
                        stale.stream().map(StaleBackfills.Stale::window))
                .map(span -> Instant.ofEpochSecond(span.startS()) + " to " + Instant.ofEpochSecond(span.endS()))
                .distinct()
                .toList();
        return all.stream().limit(3).collect(Collectors.joining(", ", "", all.size() > 3 ? " and more" : ""));
    }
}
