package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSpan;
import dev.switchyard.core.adjustment.RestatedSpan;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which windows a restatement takes. A period's total comes from its largest, so it lacks one that covers only part of those. */
final class RestateBounds {
    private RestateBounds() {}

    /** The windows that lie partly in the span, smallest first. */
    static List<Window> cutBy(Window span, Settings settings) {
        return settings.windowsS().stream()
                .flatMap(sizeS ->
                        Stream.of(span.startS(), span.endS() - 1).map(timeS -> Window.containing(sizeS, timeS)))
                .filter(window -> window.startS() < span.startS() || window.endS() > span.endS())
                .distinct()
                .toList();
    }

    /** An earlier cluster whose clocks had jumped can have backfilled this one's windows, and restating would cancel that. */
    static void requireNoneInherited(
            Window span,
            Settings settings,
            long inheritedPosition,
            Function<AdjustmentSpan, AdjustmentSpan.Page> ledger) {
        for (long sizeS : settings.windowsS()) {
            WindowRun within = new WindowRun(
                    sizeS,
                    Window.containing(sizeS, span.startS() - 1).endS(),
                    Window.containing(sizeS, span.endS()).startS());
            List<AdjustmentBlock> inherited = ledger.apply(AdjustmentSpan.of(within, Selection.ALL, inheritedPosition))
                    .blocks();
            if (!inherited.isEmpty()) {
                throw new Problem(
                        409,
                        inherited.get(0).window()
                                + " has adjustments from before this cluster was restored, so its events are not all here");
            }
        }
    }

    /**
     * Abandoning must free something that it overlaps, and must not give up what the cluster has yet to try.
     *
     * @param awaited the unsealed windows whose backfills are stale
     */
    static void requireAbandonable(Window span, List<RestatedSpan> restated, List<Window> awaited) {
        for (Window window : awaited) {
            if (span.startS() <= window.startS() && window.endS() <= span.endS()) {
                throw new Problem(
                        409,
                        window
                                + " is not sealed yet, and a recompute will put its backfills right; end the span before it");
            }
        }
        List<RestatedSpan> met = restated.stream()
                .filter(each -> !each.finished() && each.fromS() < span.endS() && span.startS() < each.untilS())
                .toList();
        if (!met.isEmpty()
                && met.stream().allMatch(each -> each.fromS() < span.startS() || each.untilS() > span.endS())) {
            throw new Problem(
                    409,
                    "only a whole span can be abandoned: "
                            + RestatedSpan.unfinished(
                                    met.get(0).fromS(), met.get(0).untilS()));
        }
    }

    /** The span, with each window that it cuts and whose rest that build has restated, as far as that is possible. */
    static Window widened(
            Window span, String build, List<Restaters.Span> earlier, Settings settings, Predicate<Window> isPossible) {
        Window widest = span;
        for (Window cut : cutBy(span, settings)) {
            long fromS = Math.min(widest.startS(), cut.startS());
            Window wider = new Window(Math.max(widest.endS(), cut.endS()) - fromS, fromS);
            boolean completed = Recount.within(cut, settings.smallestS())
                    .filter(small -> small.startS() < span.startS() || small.startS() >= span.endS())
                    .allMatch(small -> Restaters.lastOf(small, earlier)
                            .filter(last -> last.build().equals(build))
                            .isPresent());
            if (completed && isPossible.test(wider)) {
                widest = wider;
            }
        }
        return widest;
    }
}
