package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.storage.identity.Holdings;
import dev.switchyard.storage.identity.MemoryShare;
import dev.switchyard.storage.identity.MemoryUse;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's room for identities. They lie outside the heap, so only the kernel would stop their growth, by killing the
 * node. As memory fills their filters get coarser, which costs reads from the disk, and then new events are refused. None is given up for room.
 */
public final class IdentityRoom {
    /** How many nodes share this machine's memory and disk. */
    public static final String NEIGHBOURS_PROPERTY = "switchyard.nodesOnMachine";

    private static final Logger LOG = LoggerFactory.getLogger(IdentityRoom.class);
    /** With these, about one new event in a hundred takes a read. See {@code journal/identities-for-a-day.md}. */
    private static final double LEAST_LEADER_BITS = 13.5;

    private static final double LEAST_FOLLOWER_BITS = 3.75;
    private static final int REPLICAS_PER_LEADER = 3;
    /** A new log inherits all its parent's identities, and then neither forgets any for a while. */
    private static final double GROWTH_IN_A_SPLIT = 2.25;

    private static final long WARN_EVERY_MS = TimeUnit.MINUTES.toMillis(1);

    /**
     * @param memoryBytes of the machine
     * @param heapBytes of each node
     */
    record Machine(long memoryBytes, long heapBytes, int cores, int nodes) {
        /** A node's share of what the heaps leave, less a reserve for the rest of the JVMs, the workers and the kernel. */
        long spareBytes() {
            long reserve = (1L << 30) + memoryBytes / 6;
            return Math.max(memoryBytes / 10, memoryBytes - nodes * heapBytes - reserve) / nodes;
        }
    }

    /**
     * What the node's replicas hold.
     *
     * @param inheritedThroughS the latest time of any event that an earlier cluster may have counted
     * @param followsOnly whether control will have it lead no log, once it is short of memory
     * @param logs how each grows
     * @param tellsGrowth whether every node can read that in a heartbeat
     */
    public record Held(
            List<Holdings> stores,
            List<MemoryUse> uses,
            long identities,
            long inheritedThroughS,
            boolean followsOnly,
            Map<GroupId, Growth.Log> logs,
            boolean tellsGrowth) {}

    private final Machine machine;
    private final LongSupplier nowMs;
    /** For tests and benchmarks. It scales the memory down too. */
    private final @Nullable Long setLimit = Long.getLong("switchyard.mostIdentities");

    private volatile long limit;
    private volatile MemoryShare share = MemoryShare.FIRST;
    private volatile Memory state = Memory.SPARE;
    private volatile Heartbeat.Remembered remembered = Heartbeat.Remembered.ALL;
    private long warnAtMs = Long.MIN_VALUE;

    public IdentityRoom() {
        this(
                new Machine(
                        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getTotalMemorySize(),
                        Runtime.getRuntime().maxMemory(),
                        Runtime.getRuntime().availableProcessors(),
                        Math.max(1, Integer.getInteger(NEIGHBOURS_PROPERTY, 1))),
                Loop::nowMs);
    }

    IdentityRoom(Machine machine, LongSupplier nowMs) {
        this.nowMs = nowMs;
        this.machine = machine;
        limit = limitWith(REPLICAS_PER_LEADER);
    }

    private long limitWith(int replicas) {
        return setLimit != null ? setLimit : (long) (machine.spareBytes() * Byte.SIZE / leastBitsEach(replicas));
    }

    /** However few replicas a node has, it may lead one. */
    private static double leastBitsEach(int replicas) {
        int perLeader = Math.max(1, Math.min(REPLICAS_PER_LEADER, replicas));
        return LEAST_FOLLOWER_BITS + (LEAST_LEADER_BITS - LEAST_FOLLOWER_BITS) / perLeader;
    }

    /** How many identities its memory holds. */
    public long limit() {
        return limit;
    }

    public Memory state() {
        return state;
    }

    public Heartbeat.Remembered remembered() {
        return remembered;
    }

    public MemoryShare share() {
        return share;
    }

    /** @param freeDiskBytes how many more the disk takes before events are refused */
    public void look(Held held, long rememberS, long freeDiskBytes) {
        int replicas = held.stores.size();
        long memoryBytes = (long) (limitWith(replicas) * leastBitsEach(replicas) / Byte.SIZE);
        // It could hold more, but it must still be able to stand in for a leader.
        limit = held.followsOnly
                ? limitWith(REPLICAS_PER_LEADER - 1) * REPLICAS_PER_LEADER / (REPLICAS_PER_LEADER - 1)
                : limitWith(replicas);
        share = share.next(memoryBytes, limit, held.uses);
        weighMemory(held.identities, replicas);
        var room = new RoomForecast.Room(limit, freeDiskBytes / machine.nodes);
        RoomForecast forecast = new RoomForecast(
                room,
                held.stores,
                held.logs.values().stream().map(Growth.Log::entries).toList());
        long sinceS = held.stores.stream().mapToLong(Holdings::rememberedSinceS).reduce(0, Math::max);
        long forgottenS =
                held.stores.stream().mapToLong(Holdings::forgottenThroughS).reduce(held.inheritedThroughS, Math::max);
        remembered = new Heartbeat.Remembered(
                sinceS,
                forgottenS == Long.MAX_VALUE ? 0 : Math.max(0, forgottenS + 1),
                state == Memory.FULL ? new Heartbeat.Shortage(0, false) : forecast.shortage(rememberS),
                forecast.keepableS(),
                held.tellsGrowth ? new Growth(held.logs, limits(replicas), machine.nodes > 1) : null);
    }

    private List<Long> limits(int replicas) {
        return IntStream.rangeClosed(1, REPLICAS_PER_LEADER)
                .mapToObj(logs -> logs == Math.min(replicas, REPLICAS_PER_LEADER) ? limit : limitWith(logs))
                .toList();
    }

    /** It goes by their number, since filters take whatever memory there is. */
    private void weighMemory(long held, int replicas) {
        long eachLog = held / Math.max(1, replicas);
        if (held > limit) {
            state = Memory.FULL;
        } else if (held + eachLog > limitWith(replicas + 1)) {
            state = Memory.TIGHT;
        } else {
            int moves = Heartbeat.MOVES_INTO_A_NODE;
            boolean movesFit = held + moves * eachLog <= limitWith(replicas + moves);
            state = movesFit && held * GROWTH_IN_A_SPLIT <= limitWith(2 * replicas) ? Memory.SPARE : Memory.ENOUGH;
        }
        if (state == Memory.FULL && nowMs.getAsLong() >= warnAtMs) {
            warnAtMs = nowMs.getAsLong() + WARN_EVERY_MS;
            LOG.warn(
                    "This node must remember {} identities and has memory for {}: its logs refuse new events until"
                            + " some expire. Add nodes, or shorten `switchyard retention --remember`.",
                    held,
                    limit);
        }
    }
}
