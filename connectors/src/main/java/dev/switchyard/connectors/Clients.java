package dev.switchyard.connectors;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.SwitchyardException;
import java.time.Duration;

/** Connects the Java client to the cluster that a command names. */
public final class Clients {
    /** More than a connector keeps in flight, so that sending does not block. */
    private static final long MEMORY_BYTES = 256L << 20;

    private Clients() {}

    public static SwitchyardClient connect(Connection cluster, Duration giveUpAfter) {
        return connect(cluster, giveUpAfter, false);
    }

    public static SwitchyardClient connect(Connection cluster, Duration giveUpAfter, boolean backfill) {
        try {
            return SwitchyardClient.builder()
                    .endpoints(cluster.endpoint())
                    .memoryBytes(MEMORY_BYTES)
                    .giveUpAfter(giveUpAfter)
                    .backfill(backfill)
                    .connect();
        } catch (SwitchyardException e) {
            throw Failure.refused(String.valueOf(e.getMessage()));
        }
    }
}
