package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class UnmatchedEventsTest {
    private static final String METERS = """
            meters=[{"name": "egress_eu", "type": "egress", "where": {"region": "eu"}},
                    {"name": "storage_eu", "type": "storage", "where": {"region": "eu"}}]""";

    @Test
    void theStatusNamesEventsThatNoWhereTakesWhetherLiveOrBackfilled() throws Exception {
        try (TestCluster cluster =
                TestCluster.of(3, Settings.of(List.of(2L), 60, 5, 1, 3)).start()) {
            cluster.done("patch", "v1", "--set", METERS);

            cluster.done("send", event(cluster, "egress", Instant.now()));
            cluster.done(
                    "send",
                    "--backfill",
                    event(cluster, "storage", Instant.now().minusSeconds(600)));

            for (String type : List.of("egress", "storage")) {
                TestCluster.await(
                        "the status names " + type,
                        () -> !warningsOf(cluster, type).isEmpty());
                assertThat(warningsOf(cluster, type).get(0))
                        .contains("not billed", "'7f3a'", "'acme'", "region is 'ap'");
            }
        }
    }

    private static List<String> warningsOf(TestCluster cluster, String type) {
        return cluster.status().warnings().stream()
                .filter(warning -> warning.contains("the type '" + type + "'"))
                .toList();
    }

    private static Path event(TestCluster cluster, String type, Instant time) throws Exception {
        return Files.writeString(cluster.dir().resolve("event.json"), """
                {"id": "7f3a", "source": "s", "subject": "acme", "type": "%s", "time": "%s", "data": {"value": 100, "region": "ap"}}
                """.formatted(type, time));
    }
}
