package dev.switchyard.connectors;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.protocol.Settings;
import java.time.Instant;

/** The part of a cluster's status that connectors need. */
public record ClusterFacts(String clusterId, Instant logTime, Settings settings) {
    public static ClusterFacts of(ClusterApi api) {
        return api.get("/v1/status", ClusterFacts.class);
    }
}
