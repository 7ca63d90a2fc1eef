package dev.switchyard.connectors;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.SwitchyardException;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Undecodable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Sends shipments to the cluster that a command names. It also reports the events that could not be decoded, so that
 * they show in the cluster's metrics and its list of refused events.
 */
public final class Sender implements AutoCloseable {
    /** More than a connector keeps in flight, so that sending does not block. */
    private static final long MEMORY_BYTES = 256L << 20;

    private final SwitchyardClient client;
    private final ClusterApi api;
    private final ExecutorService reporter = Executors.newSingleThreadExecutor();
    private final Outage outage = new Outage("the cluster to list invalid events, which go unlisted meanwhile");

    public Sender(Connection cluster, Duration giveUpAfter, boolean backfill) {
        api = cluster.api().withPatience(Duration.ZERO);
        try {
            client = SwitchyardClient.builder()
                    .endpoints(cluster.endpoint())
                    .memoryBytes(MEMORY_BYTES)
                    .giveUpAfter(giveUpAfter)
                    .waitForStalledLogs(true)
                    .backfill(backfill)
                    .connect();
        } catch (SwitchyardException e) {
            throw Failure.refused(String.valueOf(e.getMessage()));
        }
    }

    /** Blocks while the client's memory is full. */
    public CompletableFuture<Shipment.Receipt> send(Shipment shipment) {
        CompletableFuture<Shipment.Receipt> receipt = shipment.send(client);
        List<Undecodable> undecodable = shipment.undecodable();
        return undecodable.isEmpty()
                ? receipt
                : receipt.whenCompleteAsync((done, error) -> report(undecodable), reporter);
    }

    /** Gives up on whatever has no receipt yet. */
    @Override
    public void close() {
        client.close(Duration.ZERO);
        reporter.shutdownNow();
    }

    /** A failure changes no verdict: the sender has the events in its own report or dead letters. */
    private void report(List<Undecodable> events) {
        try {
            for (int from = 0; from < events.size(); from += Undecodable.MAX_IN_A_REPORT) {
                int to = Math.min(events.size(), from + Undecodable.MAX_IN_A_REPORT);
                api.post("/v1/refused-events", events.subList(from, to), Object.class);
            }
            outage.end();
        } catch (ApiException e) {
            outage.note(e.getMessage());
        }
    }
}
