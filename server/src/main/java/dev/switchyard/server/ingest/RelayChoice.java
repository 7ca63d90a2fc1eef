package dev.switchyard.server.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.routing.Leaders;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Names, in place of each log's leader, the {@link Relay} that one gateway uses for it. That is the leader of one of the
 * logs in its block, so an election replaces a dead one. There are as many blocks as logs in each, which makes the calls
 * of a gateway and of a relay equally few.
 */
final class RelayChoice implements Leaders {
    /** With more relays a leader gets more calls, and with fewer each relay carries more of the block's events. */
    private static final int LOGS_PER_RELAY = 2;
    /** Longer than an election. A log that cannot elect must not take its whole block with it. */
    private static final long LEADERLESS_MS = 2_000;
    /** Finding a leader for the first time takes new connections, and impatience would add to a rush of them. */
    private static final long UNSEEN_MS = 15_000;

    private final int firstChoice;
    private final IntSupplier logs;
    private final Leaders leaders;
    private final LongSupplier nowMs;
    /** By their first logs. */
    private final Map<Integer, Block> blocks = new HashMap<>();

    private static final class Block {
        int passedOver;
        long patienceMs = UNSEEN_MS;

        @Nullable
        Long leaderlessSinceMs;
    }

    RelayChoice(String gateway, IntSupplier logs, Leaders leaders, LongSupplier nowMs) {
        firstChoice = Hashing.komihash5_0().hashCharsToInt(gateway) >>> 16;
        this.logs = logs;
        this.leaders = leaders;
        this.nowMs = nowMs;
    }

    @Override
    public synchronized @Nullable String leader(GroupId log) {
        // The router may have heard of a split before this node has.
        int count = Math.max(logs.getAsInt(), log.value() + 1);
        int blockLogs = (int) Math.ceil(Math.sqrt(count));
        int first = log.value() / blockLogs * blockLogs;
        int relays = Math.max(1, blockLogs / LOGS_PER_RELAY);
        Block block = blocks.computeIfAbsent(first, unused -> new Block());
        int place = (firstChoice % relays * LOGS_PER_RELAY + block.passedOver) % Math.min(blockLogs, count - first);
        String relay = leaders.leader(GroupId.partition(first + place));
        if (relay != null) {
            block.patienceMs = LEADERLESS_MS;
            block.leaderlessSinceMs = null;
        } else if (block.leaderlessSinceMs == null) {
            block.leaderlessSinceMs = nowMs.getAsLong();
        } else if (nowMs.getAsLong() - block.leaderlessSinceMs >= block.patienceMs) {
            block.patienceMs = UNSEEN_MS;
            block.passedOver++;
            block.leaderlessSinceMs = null;
        }
        return relay;
    }
}
