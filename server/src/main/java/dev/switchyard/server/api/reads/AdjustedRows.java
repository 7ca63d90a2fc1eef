package dev.switchyard.server.api.reads;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Adds a window's adjustments to its rows while those pass by. An adjustment may replace, so it must come after its own
 * row. Only the rows that have one are held back for that.
 */
final class AdjustedRows {
    private final List<AdjustmentBlock> adjustments;
    private final RowTable adjusted = new RowTable();
    private final RowTable heldBack = new RowTable();

    /** @param adjustments of one window, in order */
    AdjustedRows(List<AdjustmentBlock> adjustments) {
        this.adjustments = adjustments;
        adjustments.forEach(block -> adjusted.addAll(block.rows()));
    }

    /** For each window that has any of these adjustments. */
    static Map<Window, AdjustedRows> byWindow(List<AdjustmentBlock> adjustments) {
        return adjustments.stream()
                .collect(Collectors.groupingBy(
                        AdjustmentBlock::window, Collectors.collectingAndThen(Collectors.toList(), AdjustedRows::new)));
    }

    /** Those rows of one of the window's blocks that no adjustment changes. */
    Bytes unchanged(Bytes block) {
        if (adjustments.isEmpty()) {
            return block;
        }
        RowTable rows = new RowTable();
        rows.addAll(block);
        Encoder passed = new Encoder(block.length());
        Encoder held = new Encoder();
        rows.forEach(row -> rows.write(row, adjusted.find(rows, row) == RowTable.ABSENT ? passed : held));
        heldBack.addAll(held.bytes());
        return passed.bytes();
    }

    /** Once, after the last block: the other rows, with their adjustments. */
    Bytes changed() {
        adjustments.forEach(block -> heldBack.addAll(block.rows()));
        return heldBack.encode();
    }
}
