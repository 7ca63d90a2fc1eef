package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Changes;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ForeignCursorTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 30, 2, 1, 3);
    private static final Duration WAIT = Duration.ofSeconds(50);

    @TempDir
    private Path folder;

    @Test
    void aFeedsCursorHoldsInAnHeirButNotInASiblingAndAListsOnlyAtHome() throws IOException {
        Path backup = folder.resolve("backup");
        Instant now;
        Instant past = Instant.ofEpochSecond(Instant.now().getEpochSecond() / 2 * 2 - 600);
        Changes changes;
        Adjustments adjustments;
        List<String> lists;
        try (TestCluster first = TestCluster.of(3, SETTINGS).start()) {
            now = Instant.now();
            first.done("send", events("live", now));
            first.done("send", "--backfill", events("backfilled", past));
            first.run("send", events("late", past));
            first.run("send", events("early", now.plusSeconds(3600)));
            changes = first.api().changes("0", 1, WAIT);
            adjustments = first.api().adjustments("0", null, 1, WAIT);
            lists = List.of(
                    secondPage(first, "/v1/late-events?limit=1"),
                    secondPage(first, "/v1/refused-events?limit=1"),
                    secondPage(first, "/v1/tenants/acme/events?limit=1&from=" + now + "&to=" + now.plusSeconds(1)));
            String levels = "/v1/windows/2s/" + past + "/levels?tenant=acme&through=";
            first.api().getBytes(levels + adjustments.next());
            assertRefused(() -> first.api().getBytes(levels + 1));
            first.done("backup", backup);
        }
        String siblings;
        try (TestCluster heir = TestCluster.awaitingRestore(SETTINGS).start()) {
            Instant completeFrom = Instant.parse(
                    heir.done("restore", backup).get("complete_from").asText());

            heir.done("changes", "--after", changes.changes().get(0).cursor());
            assertThat(heir.api().adjustments("0", null, 1, Duration.ZERO)).isEqualTo(adjustments);
            TestCluster.await(
                    "its windows are complete", () -> heir.status().logTime().isAfter(completeFrom));
            heir.done("send", events("heir", Instant.now()));
            siblings = heir.api().changes(changes.next() + 1_000_000, 1, WAIT).cursor();
            lists.forEach(page -> assertRefused(() -> heir.api().getBytes(page)));
        }
        try (TestCluster sibling = TestCluster.awaitingRestore(SETTINGS).start()) {
            sibling.done("restore", backup);
            ClusterApi api = sibling.api();
            // These positions are good here, so only the mark can tell.
            String mark = siblings.substring(siblings.indexOf('_'));
            api.changes(changes.cursor(), 1, Duration.ZERO);
            api.adjustments(adjustments.cursor(), null, 1, Duration.ZERO);

            assertRefused(() -> api.changes(changes.next() + mark, 1, Duration.ZERO));
            assertRefused(() -> api.adjustments(adjustments.next() + mark, null, 1, Duration.ZERO));
            assertThat(sibling.run("changes", "--after", changes.next() + mark)
                            .exits(1)
                            .stderr())
                    .contains("another cluster");
        }
    }

    private static String secondPage(TestCluster cluster, String first) {
        TestCluster.await(
                "it has two pages",
                () -> cluster.api().get(first, JsonNode.class).hasNonNull("next"));
        String second = first + "&after="
                + cluster.api().get(first, JsonNode.class).get("next").asText();
        assertThat(cluster.api().get(second, JsonNode.class).get("events")).hasSize(1);
        return second;
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.status()).isEqualTo(409))
                .hasMessageContaining("another cluster");
    }

    private Path events(String source, Instant time) throws IOException {
        String event = """
                {"id": "%d", "source": "%s", "subject": "acme", "type": "calls", "time": "%s", "data": {"value": 1}}
                """;
        return Files.writeString(
                folder.resolve(source),
                IntStream.range(0, 3)
                        .mapToObj(id -> event.formatted(id, source, time))
                        .collect(Collectors.joining()));
    }
}
