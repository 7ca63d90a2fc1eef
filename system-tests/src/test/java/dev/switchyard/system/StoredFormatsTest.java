package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what each release wrote, with {@code scripts/make-format-fixture}. If this fails, change the code, not the files. */
@ParameterizedClass
@ValueSource(strings = {"release-0.1", "release-0.2", "release-0.3"})
class StoredFormatsTest {
    private static final int TENANTS = 8;

    /** The folder's nodes know each other by fixed ports, so two builds on one machine take turns. */
    private static final Path PORTS_LOCK = Path.of(System.getProperty("java.io.tmpdir"), "switchyard-fixture.lock");

    private final Path files;
    private final JsonNode expected;

    StoredFormatsTest(String release) throws IOException {
        files = Path.of("src/test/resources", release);
        expected = Json.MAPPER.readTree(files.resolve("expected.json").toFile());
    }

    @Test
    void aDataFolderKeepsItsTotalsOwnersAndIdentities() throws IOException {
        try (FileChannel turns = FileChannel.open(PORTS_LOCK, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock unused = turns.lock();
                TestCluster cluster = TestCluster.small().startFrom(files.resolve("cluster.tar.gz"))) {
            HttpUser user = new HttpUser(cluster.api());
            assertThat(user.send(expected.get("remembered").valueStream().toList()))
                    .hasSize(2 * TENANTS)
                    .containsOnly("duplicate");
            assertSealedAsRecorded(user);
            expected.get("unsealed").forEachEntry((path, batches) -> assertCounted(user, path, batches.asInt()));
            if (expected.has("audited")) {
                String[] window = expected.get("audited").asText().split("/", -1);
                JsonNode audit = cluster.done("audit", window[3], window[4]);
                assertThat(audit.get("differences")).as("from the retained log").isEmpty();
            }
            assertThat(cluster.dir().resolve("node-1/logs/partition-0/identity"))
                    .as("release 0.1 refuses it from now on")
                    .content()
                    .startsWith("format 2 ");
        }
    }

    @Test
    void aBackupIsRestored() throws IOException {
        try (TestCluster cluster = TestCluster.awaitingRestore(Settings.of(List.of(5L, 20L), 45, 300, 2, 1))
                .start()) {
            cluster.done("restore", files.resolve("history.backup"));
            assertSealedAsRecorded(new HttpUser(cluster.api()));
        }
    }

    /** A later release may add fields to a reply. */
    private void assertSealedAsRecorded(HttpUser user) {
        assertThat(expected.get("sealed")).isNotEmpty();
        expected.get("sealed").forEachEntry((path, recorded) -> {
            JsonNode reply = user.get(path);
            (recorded.findValue("without_value") == null ? reply.findParents("without_value") : List.<JsonNode>of())
                    .forEach(row -> assertThat(
                                    ((ObjectNode) row).remove("without_value").asInt())
                            .isZero());
            recorded.forEachEntry((field, value) ->
                    assertThat(reply.get(field)).as("%s of %s", field, path).isEqualTo(value));
        });
    }

    /** Each batch had one event of 1.25 for each tenant. The jar of v2 halves that, and adds it to a second meter. */
    private void assertCounted(HttpUser user, String path, int batches) {
        TestCluster.await(
                path + " is sealed", () -> user.get(path).path("sealed").asBoolean());
        assertThat(user.get(path + "/owners").get("owners")).isEqualTo(expected.at("/owners/owners"));
        List<JsonNode> rows = user.get(path).get("totals").valueStream().toList();
        assertThat(rows.stream().filter(row -> row.get("meter").asText().equals("egress_bytes")))
                .hasSize(TENANTS);
        assertThat(rows).extracting(row -> row.get("owner").asText()).contains("v1", "v2");
        for (JsonNode row : rows) {
            boolean halved = row.get("owner").asText().equals("v2")
                    && row.get("meter").asText().equals("egress_bytes");
            assertThat(row.get("count").asInt()).as("%s in %s", row, path).isEqualTo(batches);
            assertThat(new BigDecimal(row.get("sum").asText()))
                    .isEqualByComparingTo(
                            new BigDecimal(halved ? "0.625" : "1.25").multiply(BigDecimal.valueOf(batches)));
        }
    }
}
