package dev.switchyard.core.ledger;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;

/**
 * The root's answer to a {@link ShardReport}.
 *
 * @param awaited the comparisons for which it lacks this shard's part
 * @param firstKept for each size, the first window that retention has kept
 * @param spared the earlier ones that it has kept too
 * @param epoch the newest that the root has
 * @param newestFinding the number of the last that it has from this shard
 */
public record ShardReportReply(
        List<LaneStanding> lanes,
        List<Awaited> awaited,
        List<Window> firstKept,
        List<WindowRun> spared,
        long epoch,
        long newestFinding) {
    public static final ShardReportReply UNKNOWN =
            new ShardReportReply(List.of(), List.of(), List.of(), List.of(), 0, 0);

    /**
     * How far the root knows a lane to have committed.
     *
     * @param shardS in all of this shard's partitions
     * @param everywhereS in all partitions
     */
    public record LaneStanding(Lane lane, long shardS, long everywhereS) {}

    public record Awaited(Window window, String version) {}
}
