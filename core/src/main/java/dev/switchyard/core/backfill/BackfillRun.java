package dev.switchyard.core.backfill;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has one version's job compute the backfilled events of one owner's windows. They come as a little log of their own, in
 * which they are in time, so a worker needs to know nothing of backfill.
 *
 * @param version whose build runs
 * @param head null for the version's present build; otherwise it names the build to run
 * @param mostRowBytes past this its rows are not wanted, and its events are computed in parts
 */
public record BackfillRun(
        String version, @Nullable Head head, Task task, Checkpoint from, List<Bytes> entries, long mostRowBytes) {
    /** One event cannot be divided. The stock job makes at most 400 KB of one. */
    public static final int MAX_BYTES_OF_ONE_EVENT = 16 << 20;

    static long rowBytes(List<Commit> chunks) {
        return chunks.stream().mapToLong(Commit::bytes).sum();
    }

    /**
     * The entries have the indexes from 0 on, and the last one brings the only commit.
     *
     * @param latestS the windows of all the events have opened by then
     */
    static List<Bytes> logOf(List<EventBlock> blocks, Routing routing, long latestS, Settings settings) {
        Advance flush = new Advance(
                0, routing.newestNumber(), List.of(), new long[] {Math.max(0, latestS) + settings.flushS()});
        List<Bytes> entries = new ArrayList<>();
        for (EventBlock block : blocks) {
            Advance advance = entries.size() == blocks.size() - 1 ? flush : null;
            entries.add(new PartitionEntry.Batch(-1, entries.size(), 0, 0, advance, List.of(), block, Backfill.NONE)
                    .encode());
        }
        return entries;
    }

    static Checkpoint startOf(Routing routing) {
        return new Checkpoint(-1, -1, 0, 0, 0, routing, List.of());
    }
}
