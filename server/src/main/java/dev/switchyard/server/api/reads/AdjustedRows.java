package dev.switchyard.server.api.reads;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Adds windows' adjustments to their rows while both pass by. Most only add, in any order. A restated maximum replaces,
 * so the rows that have such an adjustment are held back, and merged in order within their window.
 */
final class AdjustedRows {
    private final Map<Window, RowTable> replaced;
    private final Map<Window, RowTable> heldBack = new HashMap<>();

    /** @param replaced for each window that has any, the rows that an adjustment replaces */
    AdjustedRows(Map<Window, RowTable> replaced) {
        this.replaced = replaced;
    }

    /** Takes each of a window's own blocks, and then its adjustments in order. Returns the rows that it does not hold back. */
    Bytes pass(Window window, Bytes block) {
        RowTable ordered = replaced.get(window);
        if (ordered == null) {
            return block;
        }
        RowTable held = heldBack.computeIfAbsent(window, first -> new RowTable());
        Encoder passed = new Encoder(block.length());
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (ordered.hasSeriesOf(row)) {
                held.add(row);
            } else {
                row.copyTo(passed);
            }
        }
        return passed.bytes();
    }

    /** Once, after the last adjustment: the other rows. */
    void release(Consumer<Bytes> blocks) {
        heldBack.values().forEach(rows -> blocks.accept(rows.encode()));
    }
}
