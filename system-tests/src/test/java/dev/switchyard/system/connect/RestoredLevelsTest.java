package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.client.api.Usage;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.Cli;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every event is sent as a backfill, so it counts however late it arrives. */
@Tag("long")
class RestoredLevelsTest {
    private static final long LARGE_S = 4;
    private static final Settings SETTINGS = Settings.of(List.of(2L, LARGE_S), 2, 2, 1, 3);
    private static final String METERS = """
            [{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm"}]""";

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void afterALossNoReaderBillsALevelUntilAnOperatorConfirmsIt(@TempDir Path folder) throws Exception {
        Path meters = Files.writeString(folder.resolve("meters.json"), METERS);
        Path file = folder.resolve("backup");
        Instant before;
        try (TestCluster old = TestCluster.of(3, SETTINGS).start()) {
            old.done("deploy", "v2", "--meters", meters);
            before = largeFrom(Instant.parse(
                    old.done("ramp", "set", "v2", 100).get("effective_from").asText()));
            TestCluster.await("it opens", () -> !old.status().logTime().isBefore(before));
            send(old, before, 5);
            export(old, before).exits(0);
            old.done("backup", file);
        }

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start();
                Postgres postgres = new Postgres(CHILDREN)) {
            assertThat(fresh.run("restore", file).exits(1).stderr()).contains("vcpu_seconds", "--end-levels");
            fresh.done("patch", "v1", "--meters", meters);
            Instant doubted = largeFrom(Instant.parse(
                    fresh.restoreAndConfirm(file).get("complete_from").asText()));
            assertInDoubt(fresh, postgres, doubted);
            assertBilled(fresh, postgres, before, 20);
            TestCluster.await(
                    "status names the way on",
                    () -> fresh.run("status").stdout().contains("confirm-levels"));

            Instant resent = doubted.plusSeconds(LARGE_S);
            send(fresh, resent, 2);
            fresh.done("confirm-levels", resent);

            assertBilled(fresh, postgres, resent, 8);
            assertInDoubt(fresh, postgres, doubted);
        }
    }

    private static void assertInDoubt(TestCluster cluster, Postgres postgres, Instant start) {
        Instant end = start.plusSeconds(LARGE_S);
        assertThat(export(cluster, start, "--allow-incomplete")
                        .exits(0)
                        .stdout()
                        .strip())
                .endsWith(",20");
        cluster.done("sink", "postgres", "--database", postgres.url(), "--once");
        for (String query : queries(start)) {
            assertThatThrownBy(() -> postgres.sql(query), "%s", query).hasMessageContaining("levels_in_doubt");
        }
        assertThat(export(cluster, start).exits(1).stderr()).contains("a cluster was lost", "--allow-incomplete");
        export(cluster, start, "--window", "2s").exits(1);
        assertThatThrownBy(() -> cluster.api().usage("acme", LARGE_S, start, end))
                .hasMessageContaining("a cluster was lost");
        Usage allowed = cluster.api().usage("acme", LARGE_S, start, end, true);
        assertThat(allowed.sealed()).isFalse();
        assertThat(allowed.levelsInDoubt()).contains("a cluster was lost");
    }

    private static void assertBilled(TestCluster cluster, Postgres postgres, Instant start, int value) {
        assertThat(export(cluster, start).exits(0).stdout().strip()).endsWith("," + value);
        cluster.done("sink", "postgres", "--database", postgres.url(), "--once");
        for (String query : queries(start)) {
            assertThat(postgres.sql(query)).as(query).containsExactly("" + value);
        }
    }

    private static List<String> queries(Instant start) {
        return Stream.of(
                        "period_totals('%s', '%s')",
                        "adjusted_totals WHERE window_s = 2 AND window_start >= '%s' AND window_start < '%s'",
                        "adjusted_totals WHERE window_s = 4 AND window_start >= '%s' AND window_start < '%s' AND tenant = 'acme'")
                .map(rows -> "SELECT trim_scale(sum(value)) FROM switchyard."
                        + rows.formatted(start, start.plusSeconds(LARGE_S)))
                .toList();
    }

    private static Cli export(TestCluster cluster, Instant start, Object... more) {
        return cluster.run(Stream.concat(
                        Stream.of("export", "--from", start, "--to", start.plusSeconds(LARGE_S), "--wait", "1m"),
                        Stream.of(more))
                .toArray());
    }

    private static Instant largeFrom(Instant time) {
        return Instant.ofEpochSecond(
                Window.containing(LARGE_S, time.getEpochSecond() - 1).endS());
    }

    private static void send(TestCluster cluster, Instant time, int vcpus) throws IOException {
        String event = Events.json("acme", "vm", vcpus, time, vcpus + ",\"vm\":\"vm-1\"");
        cluster.done("send", "--backfill", Files.writeString(cluster.dir().resolve("event.json"), event));
    }
}
