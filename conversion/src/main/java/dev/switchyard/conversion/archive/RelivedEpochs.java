package dev.switchyard.conversion.archive;

import dev.switchyard.core.control.Turn;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A lost cluster's epochs, as the new one has them.
 *
 * @param repriced the versions whose newest builds compute events that older ones did
 * @param spoiltGuards the numbers of those that are left out
 */
record RelivedEpochs(
        Routing old,
        long relivedFromS,
        LongUnaryOperator renumbered,
        Predicate<LevelMeters> wanted,
        Set<String> repriced,
        Set<Long> spoiltGuards) {
    Epoch of(Epoch epoch) {
        GuardTerms guard = epoch.guard();
        LedgerOrder order = epoch.order();
        return new Epoch(
                number(epoch.number()),
                epoch.effectiveFromS(),
                epoch.owners(),
                epoch.number() >= old.at(relivedFromS).number() ? epoch.shadows() : Map.of(),
                guard == null || spoiltGuards.contains(guard.number())
                        ? null
                        : guard.withNumber(number(guard.number())),
                order == null ? null : of(order),
                null,
                epoch.raisedVersion(),
                false,
                Optional.ofNullable(epoch.levels()).filter(wanted).map(this::of).orElse(null),
                null);
    }

    Turn of(Turn turn) {
        Lane lane = turn.lane();
        return new Turn(
                new Lane(lane.version(), lane.role(), number(lane.number())),
                turn.build(),
                turn.throughS(),
                turn.successor());
    }

    /** The builds whose rows stood compute all that is lived through, so no recompute is ordered again. Flaws come with the backup. */
    private @Nullable LedgerOrder of(LedgerOrder order) {
        LedgerOrder.Waiver waiver = order.waiver();
        return switch (order.kind()) {
            case FENCE -> order;
            case WAIVE ->
                waiver == null
                        ? order
                        : LedgerOrder.waive(
                                order.version(),
                                order.atS(),
                                new LedgerOrder.Waiver(waiver.sealedUntilS(), numbers(waiver.wholeGuards())));
            case REPLACE, REPLACED ->
                new LedgerOrder(
                        LedgerOrder.Kind.REPLACED,
                        order.version(),
                        order.atS(),
                        order.build(),
                        order.like(),
                        order.replayAfterS(),
                        order.sealedS(),
                        Optional.ofNullable(order.reach()).map(this::of).orElse(null));
            case HOLD, RELEASE, DOUBT -> null;
        };
    }

    private LedgerOrder.Reach of(LedgerOrder.Reach reach) {
        return new LedgerOrder.Reach(
                reach.likeSinceS(),
                number(reach.onlyGuard()),
                reach.whole(),
                0,
                reach.modelBuild(),
                numbers(reach.alsoGuards()),
                reach.sparesBackfills());
    }

    /** The build that computes a window's rows must also say which levels it has. */
    private LevelMeters of(LevelMeters levels) {
        return repriced.contains(levels.version()) && levels.fromS() > relivedFromS
                ? new LevelMeters(levels.version(), levels.build(), relivedFromS, levels.sources())
                : levels;
    }

    private List<Long> numbers(List<Long> epochs) {
        return epochs.stream().map(this::number).toList();
    }

    private long number(long epoch) {
        return epoch == 0 ? 0 : renumbered.applyAsLong(epoch);
    }
}
