package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import org.jspecify.annotations.Nullable;

/** Gathers the backfilled events of the next batch. It costs nothing until there is one. */
final class BackfillWriter {
    /** They fill a batch this much sooner than other events, since all of an entry's rows are in memory at once. */
    private static final int WEIGHT = 4;

    private final IdentityKey key;
    private @Nullable BlockWriter block;
    private long earliestS = Long.MAX_VALUE;
    private int bytes;

    BackfillWriter(IdentityKey key) {
        this.key = key;
    }

    void add(ScannedRun run, int index) {
        block = block == null ? new BlockWriter(key) : block;
        block.addChecked(run, index);
        earliestS = Math.min(earliestS, run.timeS(index));
        bytes += run.rowBytes(index);
    }

    int weightBytes() {
        return WEIGHT * bytes;
    }

    Backfill take(long recordedThrough, int clusterVersion) {
        Backfill taken = new Backfill(
                recordedThrough,
                earliestS,
                block == null
                        ? Backfill.NONE.events()
                        : block.at(clusterVersion).take(true));
        block = null;
        earliestS = Long.MAX_VALUE;
        bytes = 0;
        return taken;
    }
}
