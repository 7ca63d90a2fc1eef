package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives that earlier releases wrote, by {@code scripts/make-archive-fixture}. Each has a ramp, a backfill and an unsealed window. */
@Tag("long")
class OldArchivesTest {
    private static final long LARGE_S = 20;
    private static final Settings SETTINGS = Settings.of(List.of(2L, LARGE_S), 4, 2, 1, 2);

    @ParameterizedTest
    @ValueSource(strings = {"0.5", "0.6"})
    void everyInvoiceIsRestoredAndAResendAddsNothing(String release, @TempDir Path folder) throws IOException {
        Path fixture = Path.of("src/test/resources/release-" + release);
        TestCluster.unpack(fixture.resolve("archive.tar.gz"), folder);
        JsonNode archived =
                Json.MAPPER.readTree(fixture.resolve("archived.json").toFile());

        try (TestCluster heir = TestCluster.awaitingRestore(SETTINGS).start()) {
            heir.done("restore", folder.resolve("archive"), "--check");
            heir.done("restore", folder.resolve("archive"));

            assertThat(new HttpUser(heir.api())
                            .send(
                                    "/v1/events?backfill=true",
                                    archived.get("events").valueStream().toList()))
                    .containsExactly("duplicate", "duplicate", "duplicate");
            archived.get("sums").forEachEntry((start, sum) -> {
                Instant to = Instant.parse(start).plusSeconds(LARGE_S);
                assertThat(heir.run("export", "--from", start, "--to", to, "--wait", "1m")
                                .exits(0)
                                .stdout())
                        .containsPattern("\"acme\",\"calls\",\\d," + sum.asText() + ",");
            });
        }
    }
}
