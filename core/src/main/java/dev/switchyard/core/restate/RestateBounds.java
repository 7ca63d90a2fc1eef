package dev.switchyard.core.restate;

import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /**
     * Refuses a span that cuts a window whose invoices would then lack the correction.
     *
     * @param mayCut whether invoices are right though that window stays as it is
     * @param objection why a span cannot be restated; null if it can
     */
    static void requireNoHarmfulCut(
            Window span, Settings settings, Predicate<Window> mayCut, Function<Window, @Nullable String> objection) {
        List<Window> harmed =
                cutBy(span, settings).stream().filter(mayCut.negate()).toList();
        if (harmed.isEmpty()) {
            return;
        }
        Window wider = span;
        long innerFromS = span.startS();
        long innerUntilS = span.endS();
        for (Window cut : harmed) {
            wider = covering(wider, cut);
            innerFromS = cut.startS() < span.startS() ? Math.max(innerFromS, cut.endS()) : innerFromS;
            innerUntilS = cut.endS() > span.endS() ? Math.min(innerUntilS, cut.startS()) : innerUntilS;
        }
        String why = objection.apply(wider);
        throw Obstacle.refused(
                "the span holds only part of %s, so an invoice for all of that window would lack the correction. Restate %s%s%s"
                        .formatted(
                                harmed.get(harmed.size() - 1),
                                options(wider.startS(), wider.endS()),
                                why == null ? "" : " if that becomes possible (" + why + ")",
                                innerFromS < innerUntilS ? ", or only " + options(innerFromS, innerUntilS) : ""));
    }

    /** Or one backfill would be billed by one build in a small window, and by another in the large one around it. */
    static void requireWholeRestatedWindows(Window span, List<Target> restated, Settings settings) {
        Window wider = cutBy(span, settings).stream()
                .filter(cut -> restated.stream().anyMatch(each -> each.holds(cut)))
                .reduce(span, RestateBounds::covering);
        if (!wider.equals(span)) {
            throw Obstacle.refused(
                    "the span holds only part of a restated window, whose backfills would stay with the other build. Give "
                            + options(wider.startS(), wider.endS()));
        }
    }

    private static String options(long fromS, long untilS) {
        return new Target(fromS, untilS, null).options();
    }

    private static Window covering(Window one, Window other) {
        long fromS = Math.min(one.startS(), other.startS());
        return new Window(Math.max(one.endS(), other.endS()) - fromS, fromS);
    }

    /** Whether a recompute has given all of the window to that build, so that only its sealed parts need restating. */
    static boolean isRecomputedBy(Target cut, String version, String build, List<Head> heads, Recomputes known) {
        Window window = cut.span();
        List<Head> computed =
                heads.stream().filter(head -> !head.onlyBackfills()).toList();
        boolean restatedOtherwise = Stream.concat(speakers(cut, heads), speakers(cut, computed))
                .flatMap(Optional::stream)
                .anyMatch(head -> !head.build().equals(build));
        Set<String> owners =
                known.timeline().routing().at(window.startS()).owners().keySet();
        LedgerOrder last = known.lastOrder(version);
        return !restatedOtherwise
                && known.timeline().timeS() >= window.startS()
                && owners.equals(Set.of(version))
                && last != null
                && last.kind() == LedgerOrder.Kind.REPLACE
                && last.build().equals(build)
                && last.reach() != null
                && last.reach().whole()
                && last.atS() < known.settings().sealsAtS(window);
    }

    /** The span, with each window that it cuts and whose rest that build has restated, as far as that is possible. */
    static Window widened(
            Target asked, String build, List<Head> heads, Settings settings, Predicate<Window> isPossible) {
        Window span = asked.span();
        Window widest = span;
        for (Window cut : cutBy(span, settings)) {
            Window wider = covering(widest, cut);
            boolean completed = Recount.within(cut, settings.smallestS())
                    .filter(small -> small.startS() < span.startS() || small.startS() >= span.endS())
                    .flatMap(small -> speakers(asked.over(small), heads))
                    .allMatch(last -> last.filter(head -> head.build().equals(build) && !head.onlyBackfills())
                            .isPresent());
            if (completed && isPossible.test(wider)) {
                widest = wider;
            }
        }
        return widest;
    }

    /** The newest head of each tenant that has its own, and that of the others. */
    private static Stream<Optional<Head>> speakers(Target cells, List<Head> heads) {
        Stream<Target> single = heads.stream()
                .filter(head -> cells.tenant() == null
                        && head.tenant() != null
                        && head.target().holds(cells.span()))
                .map(head -> head.target().over(cells.span()));
        return Stream.concat(Stream.of(cells), single).distinct().map(some -> Head.of(some, heads));
    }
}
