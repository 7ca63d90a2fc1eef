package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class RefusedListsTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(2L), 4, 1, 1, 2).withSpread(2);

    /** More than fills one file of each log's list. */
    private static final int FILLING = 1_100;

    private static final int EVENTS = 1_200;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, SETTINGS);

    @TempDir
    Path folder;

    @Test
    void theListsOutlastTheTrimmingOfTheLogEveryDiskAndWhatWasNeverSynced() throws IOException {
        CLUSTER.done("retention", "--log", "8s");
        refuse("trimmed");
        assertThat(CLUSTER.done("late", "bill", "--tenant", "trimmed-0")
                        .get("unknown")
                        .asInt())
                .isZero();
        TestCluster.await(
                "every snapshot holds a full file",
                () -> CLUSTER.local().names().stream()
                        .allMatch(name -> snapshotFiles(name, 0) > 1 && snapshotFiles(name, 1) > 1));

        for (String name : CLUSTER.local().names()) {
            CLUSTER.local().kill(name);
            Folders.delete(CLUSTER.local().data(name));
            CLUSTER.local().up();
            TestCluster.await(name + " has caught up", () -> CLUSTER.status().caughtUp());
        }
        refuse("recent");
        CLUSTER.local().killAll();
        for (String name : CLUSTER.local().names()) {
            Folders.delete(CLUSTER.local().data(name).resolve("refusals"));
        }
        CLUSTER.local().up();

        assertThat(tenantsIn("late"))
                .hasSize(2 * EVENTS - 1)
                .doesNotHaveDuplicates()
                .doesNotContain("trimmed-0");
        assertThat(tenantsIn("refused")).contains("trimmed-early", "recent-early");
    }

    private void refuse(String name) throws IOException {
        Instant now = CLUSTER.status().logTime();
        Map<String, ?> data = Map.of("value", 1, "text", "x".repeat(10_000));
        List<Map<String, Object>> events = new ArrayList<>();
        for (int i = 0; i < EVENTS; i++) {
            events.add(HttpUser.event(name + "-" + i, "calls", now.minusSeconds(60), data));
        }
        events.add(HttpUser.event(name + "-early", "calls", now.plusSeconds(3600), data));
        Path file = folder.resolve(name);
        // A list begins its next file only with the entry after the one that filled the last, so one sending is not
        // enough.
        for (var part : List.of(events.subList(0, FILLING), events.subList(FILLING, events.size()))) {
            Json.MAPPER.writeValue(file.toFile(), part);
            CLUSTER.run("send", file).exits(1);
        }
    }

    private static List<String> tenantsIn(String list) {
        JsonNode page = CLUSTER.done(list, "--limit", 10_000);
        List<String> tenants = new ArrayList<>(page.findValuesAsText("tenant"));
        while (page.hasNonNull("next")) {
            page = CLUSTER.done(
                    list, "--limit", 10_000, "--after", page.get("next").asText());
            tenants.addAll(page.findValuesAsText("tenant"));
        }
        return tenants;
    }

    private static long snapshotFiles(String node, int log) {
        Path snapshots = CLUSTER.local().data(node).resolve("logs/partition-" + log + "/snapshots");
        try (Stream<Path> files = Files.walk(snapshots)) {
            return files.filter(file -> file.toString().matches(".*/\\d+/files/late-.*"))
                    .map(Path::getFileName)
                    .distinct()
                    .count();
        } catch (IOException | UncheckedIOException replacedMeanwhile) {
            return 0;
        }
    }
}
