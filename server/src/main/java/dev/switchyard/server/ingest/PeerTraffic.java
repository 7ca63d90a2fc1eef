package dev.switchyard.server.ingest;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.server.control.ClusterLink;
import org.jspecify.annotations.Nullable;

/** Whether nodes spend CPU to send each other fewer bytes: they then send runs as blocks, and no fingerprints to followers. */
public final class PeerTraffic {
    /**
     * Without it, only a cluster in several zones does, where bytes cost money. It takes an event from 164 bytes between nodes to 90,
     * and on loopback costs a tenth more CPU. Turn it on in one zone if the network is the limit. See
     * journal/blocks-from-the-gateway.md.
     */
    private static final @Nullable String CHOICE = System.getProperty("switchyard.saveBytes");

    private PeerTraffic() {}

    public static boolean isDear(ClusterLink link) {
        return CHOICE != null ? Boolean.parseBoolean(CHOICE) : !Member.areInOneZone(link.members());
    }
}
