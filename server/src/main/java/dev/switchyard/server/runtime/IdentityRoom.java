package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's room for identities. They lie outside the heap, so only the kernel would stop their growth, by killing the
 * node. Those that {@code lateness} needs come first, and only they can make it slow down and then refuse events. The others get what is left.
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
    /** What is forgotten never comes back, so a shorter lack of disk costs at worst a delay of events. */
    private static final long LASTING_MS = TimeUnit.MINUTES.toMillis(5);
    /** To forget what takes less than one part in this many of a disk would help nobody. */
    private static final long NEGLIGIBLE_PART = 500;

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
     * @param totalBytes of the disk
     * @param spareBytes what is free beyond the margin that keeps ingest safe; negative if less is free
     */
    public record Disk(long totalBytes, long spareBytes) {}

    private final Machine machine;
    private final LongSupplier nowMs;
    private final RecentPeak diskRoom = new RecentPeak(LASTING_MS);
    private final long limit;
    // Tests make these small.
    private final long mostMemoryBytes = Long.getLong("switchyard.longMemoryBytes", Long.MAX_VALUE);
    private final long mostDiskBytes = Long.getLong("switchyard.longMemoryDiskBytes", Long.MAX_VALUE);
    private final int mostSweptVolumes = Integer.getInteger("switchyard.sweptVolumes", Integer.MAX_VALUE);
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
        diskRoom.with(
                Long.MAX_VALUE, nowMs.getAsLong()); // A node that starts cannot know for how long room has been short.
        this.machine = machine;
        limit = Long.getLong("switchyard.mostIdentities", machine.spareBytes() / BYTES_EACH);
    }

    /** How many identities that {@code lateness} needs it can hold. */
    public long limit() {
        return limit;
    }

    public Memory state() {
        return state;
    }

    public Heartbeat.Remembered remembered() {
        return remembered;
    }

    /** @param inheritedThroughS the latest time of any event that an earlier cluster may have counted */
    public void note(List<Holdings> stores, long inheritedThroughS) {
        long sinceS = stores.stream().mapToLong(Holdings::rememberedSinceS).reduce(0, Math::max);
        long forgottenS = stores.stream().mapToLong(Holdings::forgottenThroughS).reduce(inheritedThroughS, Math::max);
        remembered = new Heartbeat.Remembered(sinceS, forgottenS == Long.MAX_VALUE ? 0 : Math.max(0, forgottenS + 1));
    }

    /** It goes by their number, since a table keeps its size for a while after they have expired. */
    public void look(long needed, int replicas) {
        spills = needed > SPILLS_FROM * limit && mostSweptVolumes > 0;
        long arriving = Heartbeat.MOVES_INTO_A_NODE * needed / Math.max(1, replicas);
        if (needed + arriving > limit) {
            state = needed > limit ? Memory.FULL : Memory.TIGHT;
        } else {
            state = needed * GROWTH_IN_A_SPLIT > limit ? Memory.ENOUGH : Memory.SPARE;
        }
        if (state == Memory.FULL && nowMs.getAsLong() >= warnAtMs) {
            warnAtMs = nowMs.getAsLong() + WARN_EVERY_MS;
            LOG.warn(
                    "This node must remember {} identities and has memory for {}: its logs refuse events until"
                            + " some expire. Add nodes or memory.",
                    needed,
                    limit);
        }
    }

    /**
     * What every store on the node may keep, so that the oldest identities of any of them go first.
     *
     * @param usedBytes the memory of all their identities
     */
    public Allowance allow(long rememberS, List<Holdings> stores, long usedBytes, Disk disk) {
        List<Holdings.Spare> newestFirst = stores.stream()
                .flatMap(store -> store.spare().stream())
                .sorted(Comparator.comparingLong(Holdings.Spare::closedAtS).reversed())
                .toList();
        long neededBytes = usedBytes - sum(newestFirst, Holdings.Spare::memoryBytes);
        long memoryBytes = Math.min(machine.memoryBytes / 10 / machine.nodes, machine.spareBytes() - neededBytes);
        // They take no more than they leave free, so they give way long before the disk is low.
        long heldBytes = sum(newestFirst, Holdings.Spare::diskBytes);
        long roomBytes = diskRoom.with((heldBytes + disk.spareBytes / machine.nodes) / 2, nowMs.getAsLong());
        long shareBytes = disk.totalBytes / machine.nodes;
        long diskBytes = Math.min(shareBytes / 4, Math.max(shareBytes / NEGLIGIBLE_PART, roomBytes));
        return new Allowance(
                rememberS,
                firstBeyond(Math.min(memoryBytes, mostMemoryBytes), newestFirst, Holdings.Spare::memoryBytes),
                firstBeyond(Math.min(diskBytes, mostDiskBytes), newestFirst, Holdings.Spare::diskBytes),
                sweptVolumes(stores),
                spills);
    }

    /** Searching the disk for every event may take half of the cores, were this node to lead all its logs. */
    private int sweptVolumes(List<Holdings> stores) {
        double threadsEach =
                stores.stream().mapToDouble(Holdings::threadsPerVolume).sum();
        return (int) Math.min(mostSweptVolumes, machine.cores / 2.0 / machine.nodes / threadsEach);
    }

    private static long sum(List<Holdings.Spare> parts, ToLongFunction<Holdings.Spare> bytes) {
        return parts.stream().mapToLong(bytes).sum();
    }

    /** When the newest part that does not fit was closed. With no room at all, what expires next need not wait to be seen. */
    private static long firstBeyond(
            long roomBytes, List<Holdings.Spare> newestFirst, ToLongFunction<Holdings.Spare> bytes) {
        if (roomBytes <= 0) {
            return Long.MAX_VALUE;
        }
        long left = roomBytes;
        for (Holdings.Spare part : newestFirst) {
            left -= bytes.applyAsLong(part);
            if (left < 0) {
                return part.closedAtS();
            }
        }
        return Long.MIN_VALUE;
    }
}
