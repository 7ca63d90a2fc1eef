package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two machines stop before a patch adds their level, and their starts arrive after it. */
@Tag("long")
class LateStartsTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 4L), 30, 1, 1, 3);
    private static final String METERS = """
            [{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm"}]""";

    @TempDir
    Path folder;

    @Test
    void theLogGivesTheStopAndWithoutItInvoicesAreRefused() throws IOException {
        Path file = folder.resolve("backup");
        Instant started;
        try (TestCluster old = TestCluster.of(3, SETTINGS).start()) {
            started = old.status().logTime().minusSeconds(1);
            send(old, "one", started.plusSeconds(1), 0);
            send(old, "other", started.plusSeconds(1), 0);
            old.done("patch", "v1", "--meters", Files.writeString(folder.resolve("meters.json"), METERS));
            send(old, "one", started, 8);

            assertThat(exportSince(started, old).exits(0).stdout().strip()).containsPattern(",level,,8\\b");
            old.done("backup", file, "--close");
        }

        try (TestCluster next = TestCluster.awaitingRestore(SETTINGS).start()) {
            next.done("patch", "v1", "--meters", folder.resolve("meters.json"));
            next.done("restore", file, "--nothing-lost");
            assertThat(next.run(
                                    "export",
                                    "--from",
                                    largeAt(started),
                                    "--to",
                                    largeAt(started).plusSeconds(8))
                            .exits(0)
                            .stdout()
                            .strip())
                    .containsPattern(",level,,8\\b");
            send(next, "other", started, 8);

            assertThat(exportSince(started, next).exits(1).stderr()).contains("before a patch defined it");
        }
    }

    private static Cli exportSince(Instant time, TestCluster cluster) {
        Instant end = largeAt(cluster.status().logTime()).plusSeconds(8);
        return cluster.run("export", "--from", largeAt(time), "--to", end, "--wait", "2m");
    }

    private static Instant largeAt(Instant time) {
        return Instant.ofEpochSecond(
                Window.containing(SETTINGS.largestS(), time.getEpochSecond()).startS());
    }

    private static void send(TestCluster cluster, String vm, Instant time, int vcpus) {
        Object event = HttpUser.event("acme", "vm", time, Map.of("vm", vm, "value", vcpus));
        cluster.api().post("/v1/events?backfill=true", List.of(event), Object.class);
    }
}
