package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A period's total is taken from its largest windows, so it lacks a restatement that covers only part of one. */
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
