package dev.switchyard.connectors;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.SwitchyardException;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Sends shipments to the cluster that a command names. It also reports the events that could not be decoded, so that
 * they show in the cluster's metrics and its list of refused events.
 */
public final class Sender implements AutoCloseable {
    /** A sender that never gives up also waits for a cluster that is away at its start. */
    public static final Duration NEVER = Duration.ofDays(365);

    /** More than a connector keeps in flight, so that sending does not block. */
    private static final long MEMORY_BYTES = 256L << 20;

    private final SwitchyardClient client;
    private final InvalidReports reports;

    public Sender(Connection cluster, Duration giveUpAfter, SendOptions options) {
        ClusterApi api = cluster.api().withPatience(Duration.ZERO);
        reports = new InvalidReports(
                (events, dropped) -> api.post("/v1/refused-events?dropped=" + dropped, events, Object.class));
        client = connect(cluster, giveUpAfter, options);
    }

    private static SwitchyardClient connect(Connection cluster, Duration giveUpAfter, SendOptions options) {
        Outage outage = new Outage("the cluster");
        while (true) {
            try {
                SwitchyardClient client = options.applyTo(SwitchyardClient.builder())
                        .endpoints(cluster.endpoint())
                        .memoryBytes(MEMORY_BYTES)
                        .giveUpAfter(giveUpAfter)
                        .waitForStalledLogs(true)
                        .connect();
                outage.end();
                return client;
            } catch (IllegalArgumentException e) {
                throw Failure.wrongCall(String.valueOf(e.getMessage()));
            } catch (SwitchyardException e) {
                if (!giveUpAfter.equals(NEVER) || !(e.getCause() instanceof TimeoutException)) {
                    throw Failure.refused(String.valueOf(e.getMessage()));
                }
                outage.note(e.getMessage());
            }
        }
    }

    /** Blocks while the client's memory is full. */
    public CompletableFuture<Shipment.Receipt> send(Shipment shipment) {
        try {
            reports.add(shipment.undecodable());
            return shipment.send(client);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Failure.unknown("interrupted while sending");
        }
    }

    /** Gives up on whatever has no receipt yet. */
    @Override
    public void close() {
        client.close(Duration.ZERO);
        reports.close();
    }
}
