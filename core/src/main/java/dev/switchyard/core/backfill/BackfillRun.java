package dev.switchyard.core.backfill;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;

/**
 * Has one version's job compute the backfilled events of one owner's windows. They come as a little log of their own, in
 * which they are in time, so a worker needs to know nothing of backfill.
 *
 * @param version whose build runs
 */
public record BackfillRun(String version, Task task, Checkpoint from, List<Bytes> entries) {
    /** What a run's rows may add up to. */
    public static final int MAX_ROW_BYTES = 16 << 20;

    /**
     * The entries have the indexes from 0 on, and the last one brings the only commit.
     *
     * @param latestS the windows of all the events have opened by then
     */
    static BackfillRun of(
            String version, Task task, Routing routing, List<EventBlock> blocks, long latestS, Settings settings) {
        Advance flush = new Advance(
                0, routing.newestNumber(), List.of(), new long[] {Math.max(0, latestS) + settings.flushS()});
        List<Bytes> entries = new ArrayList<>();
        for (EventBlock block : blocks) {
            Advance advance = entries.size() == blocks.size() - 1 ? flush : null;
            entries.add(new PartitionEntry.Batch(-1, entries.size(), 0, 0, advance, List.of(), block, Backfill.NONE)
                    .encode());
        }
        return new BackfillRun(version, task, new Checkpoint(-1, -1, 0, 0, 0, routing, List.of()), entries);
    }
}
