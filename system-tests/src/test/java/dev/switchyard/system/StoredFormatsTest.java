package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what each release wrote, with {@code scripts/make-format-fixture}. */
@ParameterizedClass
@ValueSource(strings = {"release-0.1", "release-0.2", "release-0.3", "release-0.4", "release-0.5", "release-0.6"})
class StoredFormatsTest {
    private static final int TENANTS = 8;

    private final Fixture fixture;
    private final JsonNode expected;
    private final boolean mayHideBackfills;

    StoredFormatsTest(String release) throws IOException {
        fixture = Fixture.of(release);
        expected = fixture.expected();
        mayHideBackfills = release.compareTo("release-0.4") < 0;
    }

    @Test
    void aDataFolderKeepsItsTotalsOwnersAndIdentities() throws Throwable {
        fixture.withItsCluster(cluster -> {
            HttpUser user = new HttpUser(cluster.api());
            assertThat(user.send(expected.get("remembered").valueStream().toList()))
                    .hasSize(2 * TENANTS)
                    .containsOnly("duplicate");
            fixture.assertSealedAsRecorded(cluster);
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
        });
    }

    @Test
    void aBackupIsRestored() throws IOException {
        try (TestCluster cluster = TestCluster.awaitingRestore(Settings.of(List.of(5L, 20L), 45, 300, 2, 1))
                .start()) {
            cluster.restoreAndConfirm(fixture.backupIn(cluster.dir()));
            if (mayHideBackfills) {
                cluster.done("confirm-restore", "--backfills");
            }
            fixture.assertSealedAsRecorded(cluster);
        }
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
