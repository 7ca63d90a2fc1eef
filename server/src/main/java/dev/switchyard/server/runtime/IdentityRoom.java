package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's room for identities. They lie outside the heap, so only the kernel would stop their growth, by killing the
 * node. As memory fills the oldest go to disk, which slows ingest, and then new events are refused. None is given up for room.
 */
public final class IdentityRoom {
    /** How many nodes share this machine's memory and disk. */
    public static final String NEIGHBOURS_PROPERTY = "switchyard.nodesOnMachine";

    private static final Logger LOG = LoggerFactory.getLogger(IdentityRoom.class);
    private static final long BYTES_EACH = 4;
    /** A new log inherits all its parent's identities, and then neither forgets any for a while. */
    private static final double GROWTH_IN_A_SPLIT = 2.25;

    /** The rest of the limit lasts until the stores have made room. */
    private static final double SPILLS_FROM = 0.97;

    private static final long WARN_EVERY_MS = TimeUnit.MINUTES.toMillis(1);
    /** Each costs every event a look-up on disk, so with more a node would do little else. */
    private static final int MOST_VOLUMES_ON_DISK = 16;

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
     */
    public record Held(List<Holdings> stores, long inMemory, long inheritedThroughS) {}

    private final Machine machine;
    private final LongSupplier nowMs;
    // Tests make these small.
    private final long limit;
    private final int mostVolumesOnDisk = Integer.getInteger("switchyard.sweptVolumes", MOST_VOLUMES_ON_DISK);
    private volatile Memory state = Memory.SPARE;
    private volatile Heartbeat.Remembered remembered = Heartbeat.Remembered.ALL;
    private boolean spills;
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
        limit = Long.getLong("switchyard.mostIdentities", machine.spareBytes() / BYTES_EACH);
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

    /** See {@link Allowance#spillUpTo}. */
    public int spillUpTo() {
        return spills ? mostVolumesOnDisk : 0;
    }

    /** @param freeDiskBytes how many more the disk takes before events are refused */
    public void look(Held held, long rememberS, long freeDiskBytes) {
        weighMemory(held.inMemory, held.stores.size());
        // Searching the disk may take half of the cores, were this node to lead all its logs.
        var room = new RoomForecast.Room(
                limit, mostVolumesOnDisk, machine.cores / 2.0 / machine.nodes, freeDiskBytes / machine.nodes);
        RoomForecast forecast = new RoomForecast(room, held.stores);
        long sinceS = held.stores.stream().mapToLong(Holdings::rememberedSinceS).reduce(0, Math::max);
        long forgottenS =
                held.stores.stream().mapToLong(Holdings::forgottenThroughS).reduce(held.inheritedThroughS, Math::max);
        remembered = new Heartbeat.Remembered(
                sinceS,
                forgottenS == Long.MAX_VALUE ? 0 : Math.max(0, forgottenS + 1),
                state == Memory.FULL ? new Heartbeat.Shortage(0, false) : forecast.shortage(rememberS),
                forecast.keepableS());
    }

    /** It goes by their number, since a table keeps its size for a while after they have expired. */
    private void weighMemory(long inMemory, int replicas) {
        spills = inMemory > SPILLS_FROM * limit;
        long eachLog = inMemory / Math.max(1, replicas);
        if (inMemory + eachLog > limit) {
            state = inMemory > limit ? Memory.FULL : Memory.TIGHT;
        } else {
            boolean movesFit = inMemory + Heartbeat.MOVES_INTO_A_NODE * eachLog <= limit;
            state = movesFit && inMemory * GROWTH_IN_A_SPLIT <= limit ? Memory.SPARE : Memory.ENOUGH;
        }
        if (state == Memory.FULL && nowMs.getAsLong() >= warnAtMs) {
            warnAtMs = nowMs.getAsLong() + WARN_EVERY_MS;
            LOG.warn(
                    "This node must remember {} identities and has memory for {}: its logs refuse new events until"
                            + " some expire. Add nodes, or shorten `switchyard retention --remember`.",
                    inMemory,
                    limit);
        }
    }
}
