package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class MovedIdentitiesTest {
    private static final int TENANTS = 5_000;

    @TempDir
    Path folder;

    @Test
    void aResendIsADuplicateWhateverItsTimeThroughTwoMovesToOtherNumbersOfLogs() throws IOException {
        Path first = folder.resolve("first");
        Path second = folder.resolve("second");
        Instant sent;
        try (TestCluster old = TestCluster.of(3, settings(3)).start()) {
            sent = Instant.ofEpochSecond(new HttpUser(old.api()).sendNow("first", TENANTS));
            assertThat(old.done("backup", first, "--close").get("identities").asLong())
                    .isEqualTo(TENANTS);
        }

        try (TestCluster next = TestCluster.awaitingRestore(settings(2)).start()) {
            assertThatThrownBy(() -> sendOnce(next, "first")).hasMessageContaining("503");
            byte[] whole = Files.readAllBytes(first);
            byte[] flipped = whole.clone();
            flipped[whole.length - 1000] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1000))) {
                next.run("restore", Files.write(folder.resolve("damaged"), damaged), "--nothing-lost")
                        .exits(1);
            }
            assertThatThrownBy(() -> sendOnce(next, "first")).hasMessageContaining("503");
            next.done("restore", first, "--nothing-lost");
            assertThat(sendOnce(next, "new")).containsExactly("accepted");

            assertThat(send(next, "first")).containsOnly("duplicate");
            assertThat(new HttpUser(next.api()).send(HttpUser.events("first", TENANTS, sent)))
                    .containsOnly("duplicate");
            assertThat(send(next, "second")).contains("accepted");
            next.local().killAll();
            next.local().up();
            assertThat(send(next, "first")).containsOnly("duplicate");
            next.done("backup", second, "--close");
            next.done("restore", first, "--nothing-lost");
            assertThat(next.status().warnings()).anyMatch(warning -> warning.contains("closed to events"));
        }

        try (TestCluster last = TestCluster.awaitingRestore(settings(2)).start()) {
            last.done("restore", second, "--nothing-lost");
            assertThat(send(last, "first")).containsOnly("duplicate");
            assertThat(send(last, "second")).containsOnly("duplicate");

            last.done("retention", "--remember", "1s");
            // A resend with a later time would renew them.
            TestCluster.await(
                    "they expire", () -> last.metric("switchyard_identities").allMatch(held -> held == 0));
            assertThat(send(last, "first")).contains("accepted");
        }
    }

    private static Settings settings(int logs) {
        return Settings.of(List.of(2L), 8, 1, 1, logs).withSpread(logs);
    }

    private static List<String> sendOnce(TestCluster cluster, String id) {
        List<?> one = HttpUser.events(id, 1, cluster.status().logTime());
        return cluster.api().post("/v1/events", one, JsonNode.class).findValuesAsText("status");
    }

    private static List<String> send(TestCluster cluster, String id) {
        return new HttpUser(cluster.api())
                .send(HttpUser.events(id, TENANTS, cluster.status().logTime()));
    }
}
