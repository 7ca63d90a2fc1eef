package dev.switchyard.server.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.transport.ConnectionLimit;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares out the files that the process may have open, so that clients cannot take those that storage and peers need. */
public final class Descriptors {
    private static final Logger LOG = LoggerFactory.getLogger(Descriptors.class);

    /** Event loops, jars, workers, peers, and RocksDB's open tables. */
    private static final int FOR_A_NODE = 512;
    /** Its log, and the identity files that it read last. */
    private static final int FOR_A_REPLICA = 32;

    private static final int LEAST_CONNECTIONS = 64;

    private Descriptors() {}

    /** For the HTTP port and the clients' port together. */
    public static ConnectionLimit forClients(int replicas) {
        if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)) {
            return ConnectionLimit.none();
        }
        long limit = system.getMaxFileDescriptorCount();
        int connections = connections(limit, replicas);
        if (connections < HttpLimits.defaults().connections()) {
            LOG.warn(
                    "This process may open {} files, so it takes {} clients' connections. Raise `ulimit -n` for more.",
                    limit,
                    connections);
        }
        return new ConnectionLimit(connections);
    }

    /** At least this many more can be opened. They are counted, since to try would take the last ones from storage. */
    static long free() {
        if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)) {
            return Long.MAX_VALUE;
        }
        try {
            long open = system.getOpenFileDescriptorCount();
            return system.getMaxFileDescriptorCount() - open;
        } catch (InternalError noneToCountWith) {
            return 0;
        }
    }

    static int connections(long limit, int replicas) {
        long kept = Math.max(limit / 4, FOR_A_NODE + (long) FOR_A_REPLICA * replicas);
        return (int) Math.min(Integer.MAX_VALUE, Math.max(LEAST_CONNECTIONS, limit - kept));
    }
}
