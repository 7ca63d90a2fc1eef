package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The cluster that made a window's rows, and what it did to the window. That is the first to have sealed it, or else this one.
 *
 * @param earlier the eras that it was restored from
 * @param restored whether it is an earlier cluster
 */
record WindowMaker(Window window, Era era, long foundedS, List<Era> earlier, boolean restored, Settings settings) {
    static WindowMaker of(Window window, History history, Settings settings) {
        List<Era> eras = history.eras();
        Era era = Objects.requireNonNullElse(Era.thatSealed(window, eras, settings), history.newest());
        int index = eras.indexOf(era);
        long foundedS = index == eras.size() - 1 ? history.foundedS() : era.foundedS();
        return new WindowMaker(window, era, foundedS, eras.subList(0, index), index < eras.size() - 1, settings);
    }

    boolean inheritedAnyOf(WindowRun parts) {
        return LongStream.range(0, parts.count())
                .anyMatch(index -> Era.thatSealed(parts.window(index), earlier, settings) != null);
    }

    /** Whether its backup had the window but not all these, as when a recompute of their owner held them. */
    boolean lostAnyOf(WindowRun parts) {
        return restored
                && LongStream.range(0, parts.count())
                        .mapToObj(parts::window)
                        .anyMatch(part ->
                                !era.hadSealed(part, settings) && Era.thatSealed(part, earlier, settings) == null);
    }

    long inheritedPosition() {
        return corrections().inheritedPosition();
    }

    boolean restatedParts() {
        return restaters().findAny().isPresent();
    }

    /** Whether it recomputed the window, and is known to have replaced every restatement of its parts by that. */
    boolean recomputeStands() {
        Set<String> owners = era.routing().at(window.startS()).owners().keySet();
        List<LedgerOrder> recomputes = recomputes();
        return era.corrections() != null
                && !recomputes.isEmpty()
                && restaters()
                        .allMatch(span -> owners.equals(Set.of(span.version()))
                                && recomputes.stream().anyMatch(order -> replaces(order, span)));
    }

    private List<LedgerOrder> recomputes() {
        if (settings.sealsAtS(window) <= foundedS) {
            return List.of();
        }
        Routing routing = era.routing();
        return routing.epochs().stream()
                .map(Epoch::order)
                .filter(Objects::nonNull)
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE
                        && !routing.at(window.startS())
                                .buckets(Lane.owner(order.version()))
                                .isEmpty()
                        && !order.foundSealed(window, routing, settings))
                .toList();
    }

    /** The order must be of the version that restated. */
    private static boolean replaces(LedgerOrder order, Head span) {
        return order.reach() != null && order.reach().whole() && !Build.isOlder(order.build(), span.build());
    }

    /** A hand-over of later backfills computes nothing again, so it must not change which windows a period reads. */
    private Stream<Head> restaters() {
        return era.heads()
                .filter(span -> !span.onlyBackfills())
                .filter(span -> span.number() > 0 && span.fromS() < window.endS() && window.startS() < span.untilS());
    }

    private Era.Corrections corrections() {
        return Objects.requireNonNullElse(era.corrections(), new Era.Corrections(0, List.of()));
    }
}
