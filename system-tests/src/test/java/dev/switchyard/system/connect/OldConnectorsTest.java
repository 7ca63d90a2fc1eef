package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.system.TestCluster;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The connectors of releases 0.1 to 0.3 know no levels, so a cluster that has some should refuse one of their calls. */
@Tag("long")
class OldConnectorsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Copy.SETTINGS);

    private static Instant start;

    @BeforeAll
    static void defineALevel() {
        CLUSTER.done("patch", "v1", "--set", Copy.METERS);
        start = Instant.ofEpochSecond(Events.window(CLUSTER.status().logTime()).startS());
        Events.awaitCurrent(CLUSTER, start);
    }

    @Test
    @ExpectedToFail(
            value = "the sink of 0.5 makes the same calls, and must be served",
            withExceptions = AssertionError.class)
    void anOldSinkIsRefused() {
        assertRefusesOneOf("/v1/status", "/v1/changes?after=0&limit=500&wait=0ms", window());
    }

    @Test
    @ExpectedToFail(
            value = "the export of 0.5 makes the same calls, and must be served",
            withExceptions = AssertionError.class)
    void anOldExportByWindowIsRefused() {
        assertRefusesOneOf("/v1/tenants/-/usage?window=2s&from=" + start + "&to=" + start.plusSeconds(2), window());
    }

    private static String window() {
        return ClusterApi.path(Events.window(start)) + "?wait=0ms";
    }

    private static void assertRefusesOneOf(String... calls) {
        assertThatThrownBy(() -> Stream.of(calls).forEach(CLUSTER.api()::getBytes))
                .hasMessageContaining("upgrade");
    }
}
