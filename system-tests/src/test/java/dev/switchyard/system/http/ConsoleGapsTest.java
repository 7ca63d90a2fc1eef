package dev.switchyard.system.http;

import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console in Chromium, in a cluster that lacks some of its past. */
@Tag("long")
class ConsoleGapsTest {
    @Test
    void aListWithBlankTimesBeginsWhereAShortLogDoes() throws Exception {
        Path chromium = Script.program("chromium");
        try (TestCluster cluster =
                TestCluster.of(3, Settings.of(List.of(2L, 60L), 10, 5, 1, 3)).start()) {
            cluster.done("retention", "--log", "20s");
            TestCluster.await("the log is trimmed", () -> {
                Instant now = cluster.status().logTime();
                String list = "/v1/tenants/acme/events?from=" + now.minusSeconds(600) + "&to=" + now;
                return catchThrowable(() -> cluster.api().getBytes(list)) != null;
            });

            Script.run(
                    cluster,
                    "console-gaps.js",
                    chromium,
                    cluster.endpoints().urls().get(0),
                    "trimmed");
        }
    }

    @Test
    void aLookUpAfterARestoreShowsWhatThereIsAndSaysThatItIsIncomplete(@TempDir Path folder) throws Exception {
        Path chromium = Script.program("chromium");
        Settings settings = Settings.of(List.of(2L, 60L), 10, 300, 1, 3);
        try (TestCluster lost = TestCluster.of(3, settings).start()) {
            lost.done("backup", folder.resolve("backup"));
        }
        try (TestCluster cluster = TestCluster.awaitingRestore(settings).start()) {
            cluster.done("restore", folder.resolve("backup"));

            Script.run(
                    cluster,
                    "console-gaps.js",
                    chromium,
                    cluster.endpoints().urls().get(0),
                    "restored");
        }
    }
}
