package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Usage;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class MetersTest {
    private static final String DEFINITIONS = """
            [{"name": "peak", "type": "vm", "value": "running", "aggregate": "max", "by": ["place.region"]},
             {"name": "least", "type": "vm", "value": "running", "aggregate": "min"},
             {"name": "now", "type": "vm", "value": "running", "aggregate": "latest"},
             {"name": "users", "type": "vm", "value": "user", "aggregate": "distinct"}]""";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small().withJavaOptions("-Dswitchyard.auditBytes=100000");

    @TempDir
    private Path folder;

    @Test
    void definedMetersMergeOverPartitionsWindowsAndLateEventsAndSurviveABackup() throws IOException {
        HttpUser user = new HttpUser(CLUSTER.api());
        CLUSTER.done("deploy", "v2", "--meters", Files.writeString(folder.resolve("meters.json"), DEFINITIONS));
        Instant ramped = Instant.parse(
                CLUSTER.done("ramp", "set", "v2", "100").get("effective_from").asText());
        Window large = new Window(
                10, Window.containing(10, ramped.getEpochSecond() - 1).endS());
        Instant start = Instant.ofEpochSecond(large.startS());
        user.awaitLogTime(start.plusSeconds(2));
        user.send(IntStream.range(0, 40)
                .mapToObj(i -> vm(start.plusMillis(100L * i), 100 - i, i % 2 == 0 ? "eu" : "us", i % 7))
                .toList());
        await("the first window is final", () -> usage(2, start, 2).totals() != null);
        user.send(List.of(
                vm(start, 500, "us", 7),
                HttpUser.event("acme", "vm", start, Map.of()),
                HttpUser.event("acme", "calls", start, Map.of("tokens", 100))));

        JsonNode sealed = user.awaitSealed(large);
        List<String> right = List.of(
                "calls sum {} 1 1 0",
                "least min {} 42 1 61",
                "now latest {} 42 1 61",
                "peak max {} 1 1 null",
                "peak max {place.region=eu} 20 0 100",
                "peak max {place.region=us} 21 0 500",
                "users distinct {} 42 1 8");
        assertThat(shown(usage(10, start, 10))).isEqualTo(right);
        assertThat(shown(usage(2, start, 10))).as("over five small windows").isEqualTo(right);
        assertThat(sealed.at("/totals/5").toString())
                .endsWith("\"owner\":\"v2\",\"count\":21,\"sum\":\"0\",\"without_value\":0,"
                        + "\"aggregate\":\"max\",\"value\":\"500\",\"dimensions\":{\"place.region\":\"us\"}}");
        assertThat(user.get(large, "/audit").get("differing").asInt()).isZero();
        for (List<Object> span : List.<List<Object>>of(
                List.of("--window", "10s", "--to", start.plusSeconds(10)), List.of("--to", start.plusSeconds(4)))) {
            Stream<Object> export = Stream.of("export", "--format", "jsonl", "--from", start);
            assertThat(CLUSTER.run(Stream.concat(export, span.stream()).toArray())
                            .exits(0)
                            .stdout())
                    .hasLineCount(right.size())
                    .contains(
                            "\"aggregate\":\"distinct\",\"value\":\"8\"", "\"aggregate\":\"latest\",\"value\":\"61\"");
        }

        CLUSTER.done("backup", folder.resolve("backup"));
        try (TestCluster restored =
                TestCluster.awaitingRestore(TestCluster.SMALL).start()) {
            restored.restoreAndConfirm(folder.resolve("backup"));
            assertThat(restored.run("export", "--from", start, "--to", start.plusSeconds(10))
                            .exits(0)
                            .stderr())
                    .contains("lack any backfill or restatement");
            assertThat(shown(restored.api().usage("acme", 2, start, start.plusSeconds(10))))
                    .isEqualTo(right);
        }
    }

    @Test
    void aMistakeInTheFileIsAWrongCallThatNamesIt() throws IOException {
        Path file = Files.writeString(folder.resolve("meters.json"), DEFINITIONS.replace("min", "mean"));
        assertThat(CLUSTER.run("deploy", "v3", "--meters", file).exits(2).stderr())
                .contains("definition 2", "'mean'");
    }

    @Test
    void anAuditWhoseVersionMakesMoreRowsThanFitInMemoryComparesThemAll() throws IOException {
        HttpUser user = new HttpUser(CLUSTER.api());
        String byUser = "[{\"name\": \"logins\", \"type\": \"l\", \"by\": [\"user\"]}]";
        CLUSTER.done("deploy", "wide", "--meters", Files.writeString(folder.resolve("wide.json"), byUser));
        Instant now = Instant.now();
        Window small = Window.containing(2, now.getEpochSecond());
        user.send(IntStream.range(0, 2_100)
                .mapToObj(i -> HttpUser.event("" + i, "l", now, Map.of("user", "u".repeat(900))))
                .toList());
        user.awaitSealed(small);

        assertThat(user.get(small, "/audit").get("differing").asInt()).isZero();
        assertThat(user.get(small, "/audit?version=wide").get("differing").asInt())
                .isEqualTo(2 * 2_100);
    }

    private static Map<String, Object> vm(Instant time, int running, String region, int user) {
        return HttpUser.event(
                "acme", "vm", time, Map.of("running", running, "place", Map.of("region", region), "user", "u" + user));
    }

    private static Usage usage(long sizeS, Instant start, long seconds) {
        return CLUSTER.api().usage("acme", sizeS, start, start.plusSeconds(seconds));
    }

    private static List<String> shown(Usage usage) {
        return usage.totals().stream()
                .map(row -> "%s %s %s %d %d %s"
                        .formatted(
                                row.meter(),
                                row.aggregate(),
                                row.dimensions(),
                                row.count(),
                                row.withoutValue(),
                                row.value()))
                .toList();
    }
}
