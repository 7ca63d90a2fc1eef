package dev.switchyard.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.control.Heartbeat;
import dev.switchyard.core.control.Heartbeat.Memory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many identities this node's memory holds. They lie outside the heap, so only the kernel would stop their growth, by
 * killing the node. It goes by their number, since an index keeps its size for a while after they have expired.
 */
public final class IdentityRoom {
    private static final Logger LOG = LoggerFactory.getLogger(IdentityRoom.class);
    private static final long BYTES_EACH = 6;
    private static final long WARN_EVERY_MS = TimeUnit.MINUTES.toMillis(1);

    private final long limit;
    private volatile Memory state = Memory.SPARE;
    private long warnAtMs = Long.MIN_VALUE;

    public IdentityRoom() {
        this(Long.getLong("switchyard.mostIdentities", spareBytes() / BYTES_EACH));
    }

    IdentityRoom(long limit) {
        this.limit = limit;
    }

    /** What the heap leaves, less a reserve for the rest of the JVM, the workers and the kernel. */
    private static long spareBytes() {
        long total =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long reserve = (1L << 30) + total / 6;
        return Math.max(total / 10, total - Runtime.getRuntime().maxMemory() - reserve);
    }

    public long limit() {
        return limit;
    }

    public Memory state() {
        return state;
    }

    public void look(long identities, int replicas) {
        long arriving = Heartbeat.MOVES_INTO_A_NODE * identities / Math.max(1, replicas);
        state = identities > limit ? Memory.FULL : identities + arriving > limit ? Memory.TIGHT : Memory.SPARE;
        if (state == Memory.FULL && Loop.nowMs() >= warnAtMs) {
            warnAtMs = Loop.nowMs() + WARN_EVERY_MS;
            LOG.warn(
                    "This node remembers {} identities and has memory for {}: its partitions refuse events until"
                            + " some expire. Add nodes or memory.",
                    identities,
                    limit);
        }
    }
}
