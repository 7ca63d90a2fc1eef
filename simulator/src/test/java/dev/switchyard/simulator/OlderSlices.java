package dev.switchyard.simulator;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;

/** What releases 0.3 and 0.4 wrote in the ledger's log to restate. */
final class OlderSlices {
    static final int BEGINS_A_PIECE = -2;
    static final int FINISHES = -3;
    static final int TAKES_BACKFILLS = -4;
    static final int BEGINS_A_RUN = -6;
    static final int BEGINS_A_MEND = -7;
    static final int ENDS_A_RUN = -8;

    private OlderSlices() {}

    static List<AdjustmentSlice> mark(int kind, long run, Window span, String build, long sentS) {
        Map<String, String> builds = build.isEmpty() ? Map.of() : Map.of(Build.versionOf(build), build);
        var basis = new AdjustmentSlice.Basis(kind, span.startS(), span.endS(), EventRange.ALL, sentS, builds);
        return List.of(new AdjustmentSlice(basis, 0, 0, true, Bytes.EMPTY, Bytes.EMPTY, run));
    }

    static List<AdjustmentSlice> restating(long run, long seenPosition, List<AdjustmentBlock> blocks) {
        Bytes list =
                new AdjustmentList(blocks).inSlices(AdjustmentSlice.MAX_BYTES).get(0);
        return List.of(new AdjustmentSlice(
                new AdjustmentSlice.Basis(-1, seenPosition, 0), 7, 0, true, list, Bytes.EMPTY, run));
    }
}
