package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.Map;

/**
 * The windows and adjustments whose sum is a period's, so that each event counts once.
 *
 * @param runs the windows whose rows count. The last ends where the period does.
 * @param adjusted the windows whose adjustments may count
 * @param overlaid windows that stand only for one cluster's events, while smaller ones in them stand for the backup's.
 *     Each has the position of the last adjustment from that backup.
 */
public record Tiling(List<WindowRun> runs, List<WindowRun> adjusted, Map<Window, Long> overlaid) {
    public static Tiling of(List<WindowRun> runs) {
        return new Tiling(runs, runs, Map.of());
    }

    /** Both sizes hold each backfill, so the backup's are taken from the smaller windows and later ones from the large. */
    public boolean counts(AdjustmentBlock block) {
        Window window = block.window();
        return overlaid.keySet().stream()
                .filter(large -> large.startS() <= window.startS() && window.endS() <= large.endS())
                .allMatch(large -> large.equals(window) == (block.position() > overlaid.getOrDefault(large, 0L)));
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
