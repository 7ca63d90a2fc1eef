package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.ledger.reply.GuardedSides;
import java.util.List;

/**
 * What a backfill's difference in a guarded window is measured against.
 *
 * @param sides some of its adjusted rows, and what the base would have billed for the same events
 * @param leeway of their buckets
 */
public record WindowSoFar(GuardedSides sides, List<Leeway> leeway) {
    static final WindowSoFar EMPTY = new WindowSoFar(GuardedSides.none(GuardedSides.Certainty.ROUGH), List.of());
}
