package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;

/**
 * The windows and adjustments whose sum is a period's, so that each event counts once.
 *
 * @param runs the windows whose rows count. The last ends where the period does.
 * @param adjusted the windows whose adjustments may count
 * @param overlaid windows that stand only for this cluster's events, while smaller ones in them stand for the backup's
 * @param inheritedPosition the last adjustment from the backup
 */
public record Tiling(List<WindowRun> runs, List<WindowRun> adjusted, List<Window> overlaid, long inheritedPosition) {
    public static Tiling of(List<WindowRun> runs) {
        return new Tiling(runs, runs, List.of(), 0);
    }

    /** Both sizes hold each backfill, so the backup's are taken from the smaller windows and this cluster's from the large. */
    public boolean counts(AdjustmentBlock block) {
        Window window = block.window();
        boolean inherited = block.position() <= inheritedPosition;
        return overlaid.stream()
                .filter(large -> large.startS() <= window.startS() && window.endS() <= large.endS())
                .allMatch(large -> large.equals(window) != inherited);
    }

    /** @param index counts through all the runs */
    public Window window(long index) {
        long left = index;
        for (WindowRun run : runs) {
            if (left < run.count()) {
                return run.window(left);
            }
            left -= run.count();
        }
        throw new IndexOutOfBoundsException(index);
    }
}
