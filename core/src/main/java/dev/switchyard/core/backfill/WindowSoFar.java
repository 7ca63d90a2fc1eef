package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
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
 * @param unaccounted the rows with backfills from before {@link #unaccountedThroughS}, each as {@code RowShare.meterOf} names it
 */
public record WindowSoFar(GuardedSides sides, List<Leeway> leeway, Set<Long> unaccounted) {
    static final WindowSoFar EMPTY =
            new WindowSoFar(GuardedSides.none(GuardedSides.Certainty.ROUGH), List.of(), Set.of());

    /**
     * Of the backfills up to this time, the base's side is not known: a restore has lost it, or the base has recomputed the window since.
     *
     * @param lostTicks of the cluster from whose archive this one was restored, if any
     */
    public static long unaccountedThroughS(
            Window window, Routing routing, List<Timeline.Run> lostTicks, Settings settings) {
        long lostS = lostTicks.stream().mapToLong(Timeline.Run::lastS).max().orElse(Long.MIN_VALUE);
        GuardTerms guard = routing.at(window.startS()).guard();
        return routing.epochs().stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE
                        && guard != null
                        && order.version().equals(guard.base()))
                .filter(order -> order.atS() >= window.startS() && !order.foundSealed(window, routing, settings))
                .mapToLong(LedgerOrder::atS)
                .reduce(lostS, Math::max);
    }
}
