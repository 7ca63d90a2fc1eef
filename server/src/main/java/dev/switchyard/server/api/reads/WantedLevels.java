package dev.switchyard.server.api.reads;

import dev.switchyard.core.level.Corrected;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The levels that a reply needs.
 *
 * @param runs consecutive. Unless one is incomplete, they are the very windows that its query reads.
 * @param cells into how many equal parts to divide them
 * @param plainGroup the sorter's group for the first part's totals, after which come the others'; null if they are not wanted
 * @param adjustedGroup likewise for the adjusted totals
 */
record WantedLevels(
        List<WindowRun> runs,
        int cells,
        Corrected corrected,
        @Nullable Integer plainGroup,
        int adjustedGroup) {}
