package dev.switchyard.core.invoice;

import dev.switchyard.core.revision.Cells;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;

/**
 * How far a change of a level carries. One of the largest windows hands its levels to all later ones. A smaller one hands
 * them only to those of its size or less, until the next larger window ends.
 */
final class LevelReach {
    private static final long PAST_ANY_EVENT_S = Long.MAX_VALUE / EventFormat.NANOS_PER_SECOND;

    private LevelReach() {}

    /** These cells, and those before a time that begin with their levels. */
    static Cells of(Cells changed, long untilS, List<Long> sizesS) {
        Cells reached = changed;
        for (Cells.Stretch stretch : changed.stretches()) {
            WindowRun run = stretch.windows();
            int larger = sizesS.indexOf(run.sizeS()) + 1;
            long fromS = run.window(0).endS();
            long toS = Math.min(
                    untilS,
                    larger < sizesS.size()
                            ? Window.containing(sizesS.get(larger), run.toS() - 1)
                                    .endS()
                            : PAST_ANY_EVENT_S);
            if (fromS < toS) {
                reached = reached.union(Cells.overlapping(fromS, toS, sizesS.subList(0, larger), stretch.tenants()));
            }
        }
        return reached;
    }
}
