package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a backfill's difference in a guarded window is measured against.
 *
 * @param sides some of its adjusted rows, and what the base would have billed for the same events
 * @param leeway of their buckets
 * @param unaccounted the rows with backfills from before {@link #baseRecomputedS}, each as {@code RowShare.meterOf} names it
 */
public record WindowSoFar(GuardedSides sides, List<Leeway> leeway, Set<Long> unaccounted) {
    static final WindowSoFar EMPTY =
            new WindowSoFar(GuardedSides.none(GuardedSides.Certainty.ROUGH), List.of(), Set.of());

    /** When a recompute of the guard's base last reached the window. Nobody has computed the earlier backfills with that build. */
    public static long baseRecomputedS(Window window, Routing routing, Settings settings) {
        GuardTerms guard = routing.at(window.startS()).guard();
        return routing.epochs().stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE
                        && guard != null
                        && order.version().equals(guard.base()))
                .filter(order -> order.atS() >= window.startS() && !order.foundSealed(window, routing, settings))
                .mapToLong(LedgerOrder::atS)
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
