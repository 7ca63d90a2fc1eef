package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a correction has found so far, which a later {@link Turn} goes on from.
 *
 * @param windows by size, how many it computes again
 * @param found how many adjustments its passes have made
 * @param listed the first few
 */
record Findings(Map<String, Long> windows, long found, List<Findings.Listed> listed) {
    static final Findings NONE = new Findings(Map.of(), 0, List.of());

    private static final int MAX_LISTED = 1000;

    /** Names can be long, and the ledger keeps them as one page. */
    private static final int MAX_LISTED_CHARS = 200_000;

    record Listed(Window window, RestateReport.Difference difference) {}

    Findings with(List<AdjustmentBlock> blocks) {
        List<Listed> more = new ArrayList<>(listed);
        long chars = listed.stream().mapToLong(each -> chars(each.difference)).sum();
        for (int i = 0; i < blocks.size() && more.size() < MAX_LISTED && chars < MAX_LISTED_CHARS; i++) {
            AdjustmentBlock block = blocks.get(i);
            for (Adjustment each : block.adjustments(-1, null, MAX_LISTED - more.size(), MAX_LISTED_CHARS)) {
                more.add(new Listed(block.window(), RestateReport.Difference.of(each)));
                chars += chars(more.get(more.size() - 1).difference);
            }
        }
        return new Findings(
                windows,
                found + blocks.stream().mapToLong(AdjustmentBlock::size).sum(),
                more);
    }

    private static long chars(RestateReport.Difference row) {
        return (long) row.tenant().length()
                + row.meter().length()
                + String.valueOf(row.dimensions()).length();
    }

    /** For a pass that finds those cells' differences again. */
    Findings without(Cells due) {
        return new Findings(
                windows,
                found,
                listed.stream()
                        .filter(each -> !due.at(each.window).contains(each.difference.tenant()))
                        .toList());
    }
}
