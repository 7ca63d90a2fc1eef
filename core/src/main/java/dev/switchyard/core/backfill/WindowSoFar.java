package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.protocol.Bytes;
import java.util.List;

/**
 * What a backfill's difference in a guarded window is measured against.
 *
 * @param totals some of its adjusted rows
 * @param leeway of their buckets
 */
public record WindowSoFar(Bytes totals, List<Leeway> leeway) {
    static final WindowSoFar EMPTY = new WindowSoFar(Bytes.EMPTY, List.of());
}
