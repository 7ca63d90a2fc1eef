package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every event has a time of the test's choosing and is sent as a backfill, so it counts however late it arrives. */
@Tag("long")
class LevelsTest {
    private static final String METERS = """
            [{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm", "by": ["region"]},
             {"name": "machines", "type": "vm", "aggregate": "distinct", "value": "vm", "where": {"region": ["eu", "us"]}}]""";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, 4L), 4, 2, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private int sent;

    @Test
    void machinesRunThroughARampAndEveryReaderBillsThemAlike() throws Exception {
        Path meters = Files.writeString(CLUSTER.dir().resolve("meters.json"), METERS);
        CLUSTER.done("deploy", "v2", "--meters", meters);
        CLUSTER.done("deploy", "v3", "--meters", meters, "--set", "scale=1000");
        Instant from = route("ramp", "set", "v2", 100);
        send(from, "silent", "eu", 4);
        send(from.plusMillis(500), "resized", "us", 1);
        awaitLogTime(from.plusSeconds(2)); // So that v2 owns both halves of its first window.
        Instant ramped = route("ramp", "set", "v3", 100);
        send(ramped, "resized", "us", 2);
        send(ramped.plusSeconds(1), "resized", "us", 0);
        Instant to = ramped.plusSeconds(8);
        long seconds = Duration.between(from, to).toSeconds();
        String resized = "vcpu_seconds us " + (seconds - 9 + 2000) + ".5";

        try (Postgres postgres = new Postgres(CHILDREN)) {
            assertBilled(postgres, from, to, "machines  2", "vcpu_seconds eu " + 4 * seconds, resized);
            assertBilled(postgres, to.minusSeconds(6), to, "vcpu_seconds eu 24");

            send(from.plusSeconds(3), "silent", "asia", 1);
            assertBilled(
                    postgres,
                    from,
                    to,
                    "machines  2",
                    "vcpu_seconds asia " + (seconds - 3),
                    "vcpu_seconds eu 12",
                    resized);

            CLUSTER.done("restate", "--from", from, "--to", from.plusSeconds(4), "--with", "v3");
            assertBilled(postgres, to.minusSeconds(6), to, "vcpu_seconds asia 6000");

            // That window has no event, so only the fact that v1 does not define the level changes.
            assertThat(CLUSTER.run("restate", "--from", to.minusSeconds(4), "--to", to, "--with", "v1")
                            .stderr())
                    .contains("v1 does not define vcpu_seconds");
            CLUSTER.done("restate", "--from", to.minusSeconds(4), "--to", to, "--with", "v1", "--end-levels");
            assertBilled(postgres, to.minusSeconds(6), to, "vcpu_seconds asia 2000");
            CLUSTER.done("restate", "--from", to.minusSeconds(4), "--to", to, "--with", "v3", "--tenant", "acme");
            assertBilled(postgres, to.minusSeconds(6), to, "vcpu_seconds asia 6000");

            assertThatABackfillAheadOfItsWindowHidesNoMembers(postgres);
        }
    }

    /** The sink may copy a backfill just before its window seals. Taking the window out of the schema stands in for that moment. */
    private void assertThatABackfillAheadOfItsWindowHidesNoMembers(Postgres postgres) throws IOException {
        Instant start = Instant.ofEpochSecond(
                Window.containing(4, CLUSTER.status().logTime().getEpochSecond())
                        .endS());
        awaitLogTime(start.plusSeconds(2));
        send("punctual", start.plusSeconds(3), "own", "eu", 0);
        assertThat(export(start, start.plusSeconds(4))).as("sealed").isNotEmpty();
        send(start, "late", "eu", 0);
        assertThat(export(start, start.plusSeconds(4))).isNotEmpty();
        CLUSTER.done("sink", "postgres", "--database", postgres.url(), "--once");
        String window = " WHERE window_s = 4 AND window_start = '" + start + "'";
        for (String table : List.of("members", "member_windows", "totals", "windows")) {
            postgres.sql("DELETE FROM switchyard." + table + window);
        }

        CLUSTER.done("sink", "postgres", "--database", postgres.url(), "--once");

        assertThat(postgres.sql("SELECT tenant FROM switchyard.members" + window))
                .containsExactlyInAnyOrder("acme", "punctual");
    }

    /** Returns the start of the first large window that the command governs, once that has opened. */
    private static Instant route(Object... command) {
        long effectiveS = Instant.parse(
                        CLUSTER.done(command).get("effective_from").asText())
                .getEpochSecond();
        Instant opens =
                Instant.ofEpochSecond(Window.containing(4, effectiveS - 1).endS());
        awaitLogTime(opens);
        return opens;
    }

    private static void awaitLogTime(Instant time) {
        TestCluster.await(
                "log time is " + time, () -> !CLUSTER.status().logTime().isBefore(time));
    }

    private void send(Instant time, String vm, String region, int vcpus) throws IOException {
        send("acme", time, vm, region, vcpus);
    }

    private void send(String tenant, Instant time, String vm, String region, int vcpus) throws IOException {
        String event = Events.json(
                tenant, "vm", ++sent, time, "%d,\"vm\":\"%s\",\"region\":\"%s\"".formatted(vcpus, vm, region));
        CLUSTER.done("send", "--backfill", Files.writeString(CLUSTER.dir().resolve("event.json"), event));
    }

    private static void assertBilled(Postgres postgres, Instant from, Instant to, String... right) throws IOException {
        assertThat(export(from, to).map(LevelsTest::line)).as("export").containsExactly(right);
        JsonNode usage = CLUSTER.api().get("/v1/tenants/acme/usage?from=" + from + "&to=" + to, JsonNode.class);
        assertThat(usage.get("adjusted_totals").valueStream().map(LevelsTest::line))
                .as("usage")
                .containsExactly(right);
        assertThat(levelSeconds(export(from, to, "--window", "2s")))
                .as("by window")
                .isEqualByComparingTo(levelSeconds(usage.get("adjusted_totals").valueStream()));

        CLUSTER.done("sink", "postgres", "--database", postgres.url(), "--once");
        assertThat(postgres.sql(("SELECT format('%%s %%s %%s', meter, dimensions->>'region', trim_scale(value))"
                                + " FROM switchyard.period_totals('%s', '%s') ORDER BY 1")
                        .formatted(from, to)))
                .as("PostgreSQL")
                .containsExactly(right);
    }

    private static Stream<JsonNode> export(Instant from, Instant to, Object... more) throws IOException {
        Path file = CLUSTER.dir().resolve("export.jsonl");
        CLUSTER.done(Stream.concat(
                        Stream.of("export", "--from", from, "--to", to, "--wait", "1m", "--out", file), Stream.of(more))
                .toArray());
        return Files.readAllLines(file).stream().map(line -> Json.decode(Bytes.utf8(line), JsonNode.class));
    }

    private static BigDecimal levelSeconds(Stream<JsonNode> rows) {
        return rows.filter(row -> row.get("meter").asText().equals("vcpu_seconds"))
                .map(row -> new BigDecimal(row.path("value").asText("0")))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static String line(JsonNode row) {
        return row.get("meter").asText() + " " + row.at("/dimensions/region").asText() + " "
                + row.get("value").asText();
    }
}
