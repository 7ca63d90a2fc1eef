package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class MeterEventsTest {
    @Test
    void aMetersEventsAreListedThoughAPatchHasChangedItsType() throws Exception {
        try (TestCluster cluster =
                TestCluster.of(3, Settings.of(List.of(2L), 300, 1, 1, 1)).start()) {
            Instant time = cluster.status().logTime();
            for (String type : List.of("http", "grpc")) {
                cluster.done("patch", "v1", "--set", "meters=[{\"name\":\"bytes\",\"type\":\"" + type + "\"}]");
                new HttpUser(cluster.api()).sendNew(List.of(HttpUser.event("acme", type, time, Map.of("value", 1))));
            }

            Cli listed = cluster.run(
                    "events", "--tenant", "acme", "--from", time, "--to", time.plusSeconds(1), "--meter", "bytes");

            assertThat(listed.exits(0).stdout()).contains("\"http\"", "\"grpc\"");
        }
    }
}
